package lockstep.peers.raft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import lockstep.peers.run.Counters;
import lockstep.peers.run.DaemonThreads;
import lockstep.peers.run.NodeArguments;
import lockstep.peers.run.Servers;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.TimeDuration;

/** An Apache Ratis server: segmented log with its default synchronous flush, gRPC transport. */
public final class RatisNode {
  private static final int TRANSFER_TIMEOUT_MILLIS = 2000;

  private static final class CounterStateMachine extends BaseStateMachine {
    private final CounterState state = new CounterState();

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
      LogEntryProto entry = transaction.getLogEntry();
      byte[] replies =
          state.applyEntry(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      return CompletableFuture.completedFuture(wrapMessage(replies));
    }
  }

  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong lastCallId = new AtomicLong();
  private final List<RaftPeer> members = new ArrayList<>();
  private final List<RaftGroupId> groups = new ArrayList<>();
  private final RaftPeerId self;
  private final RaftServer server;

  private RatisNode(NodeArguments arguments) throws IOException {
    for (int node = 0; node < Servers.SERVER_COUNT; node++) {
      String address = Servers.HOST + ":" + arguments.ports().get(node);
      members.add(RaftPeer.newBuilder().setId("server-" + node).setAddress(address).build());
    }
    self = members.get(arguments.node()).getId();
    server =
        RaftServer.newBuilder()
            .setServerId(self)
            .setProperties(createProperties(arguments))
            .setStateMachineRegistry(group -> new CounterStateMachine())
            .build();
  }

  public static void main(String[] commandLine) throws IOException, InterruptedException {
    DaemonThreads.haltWithParent();
    NodeArguments arguments = NodeArguments.parse(commandLine);
    RatisNode node = new RatisNode(arguments);
    node.startGroups();
    Frontend.serve(arguments, node::requestLeader, node::append);
  }

  private static Message wrapMessage(byte[] bytes) {
    return Message.valueOf(UnsafeByteOperations.unsafeWrap(bytes));
  }

  private static RaftProperties createProperties(NodeArguments arguments) {
    RaftProperties properties = new RaftProperties();
    GrpcConfigKeys.Server.setHost(properties, Servers.HOST);
    GrpcConfigKeys.Server.setPort(properties, arguments.ports().get(arguments.node()));
    RaftServerConfigKeys.setStorageDir(
        properties, List.of(arguments.directory().resolve("raft").toFile()));
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.setForceSyncNum(properties, 1024);
    RaftServerConfigKeys.Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
    // The front end never reuses a call id.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);
    return properties;
  }

  private void startGroups() throws IOException {
    server.start();
    for (int group = 0; group < Counters.GROUP_COUNT; group++) {
      RaftGroupId id = RaftGroupId.valueOf(new UUID(1, group + 1L));
      groups.add(id);
      server.groupManagement(
          GroupManagementRequest.newAdd(
              clientId, self, lastCallId.incrementAndGet(), RaftGroup.valueOf(id, members), true));
    }
  }

  private boolean requestLeader(int group, int node) throws IOException {
    RaftPeerId target = members.get(node).getId();
    DivisionInfo info = server.getDivision(groups.get(group)).getInfo();
    boolean isLedByTarget = target.equals(info.getLeaderId());
    if (!isLedByTarget && info.isLeaderReady()) {
      TransferLeadershipRequest request =
          new TransferLeadershipRequest(
              clientId,
              self,
              groups.get(group),
              lastCallId.incrementAndGet(),
              target,
              TRANSFER_TIMEOUT_MILLIS);
      // The balancer repeats a transfer that fails.
      server.transferLeadershipAsync(request).handle((reply, failure) -> true).join();
    }
    return isLedByTarget;
  }

  private void append(int group, byte[] entry, Frontend.Callback callback) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(self)
            .setGroupId(groups.get(group))
            .setCallId(lastCallId.incrementAndGet())
            .setMessage(wrapMessage(entry))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      var unused =
          server
              .submitClientRequestAsync(request)
              .whenComplete(
                  (reply, failure) ->
                      callback.complete(
                          failure == null && reply.isSuccess()
                              ? reply.getMessage().getContent().toByteArray()
                              : null));
    } catch (IOException e) {
      callback.complete(null);
    }
  }
}
