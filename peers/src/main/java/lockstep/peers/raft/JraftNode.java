package lockstep.peers.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.ProtobufMsgFactory;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lockstep.peers.run.Counters;
import lockstep.peers.run.DaemonThreads;
import lockstep.peers.run.NodeArguments;
import lockstep.peers.run.Servers;

/** A SOFAJRaft server: RocksDB log with sync, Bolt transport, pipelined replication. */
public final class JraftNode {
  /** The library calls {@link #run} only after a failure. */
  private record Completion(Frontend.Callback callback) implements Closure {
    @Override
    public void run(Status failure) {
      callback.complete(null);
    }
  }

  private static final class CounterStateMachine extends StateMachineAdapter {
    private final CounterState state = new CounterState();

    @Override
    public void onApply(Iterator entries) {
      for (; entries.hasNext(); entries.next()) {
        byte[] replies = state.applyEntry(entries.getData());
        if (entries.done() instanceof Completion completion) {
          completion.callback.complete(replies);
        }
      }
    }
  }

  private JraftNode() {}

  public static void main(String[] commandLine) throws IOException, InterruptedException {
    DaemonThreads.haltWithParent();
    NodeArguments arguments = NodeArguments.parse(commandLine);
    List<PeerId> members =
        arguments.ports().stream()
            .limit(Servers.SERVER_COUNT)
            .map(port -> new PeerId(Servers.HOST, port))
            .toList();
    PeerId self = members.get(arguments.node());
    RpcServer rpcServer = startRpcServer(self.getPort());
    List<Node> groups = new ArrayList<>();
    for (int group = 0; group < Counters.GROUP_COUNT; group++) {
      String name = "group" + group;
      NodeOptions options = createOptions(arguments.directory().resolve(name), members);
      groups.add(new RaftGroupService(name, self, options, rpcServer, true).start(false));
    }
    Frontend.serve(
        arguments,
        (group, node) -> requestLeader(groups.get(group), members.get(node)),
        (group, entry, callback) ->
            groups.get(group).apply(new Task(ByteBuffer.wrap(entry), new Completion(callback))));
  }

  /** The library's own factory would listen on every interface. */
  private static RpcServer startRpcServer(int port) {
    RpcServer server =
        new BoltRpcServer(new com.alipay.remoting.rpc.RpcServer(Servers.HOST, port, true));
    ProtobufMsgFactory.load();
    RaftRpcServerFactory.addRaftRequestProcessors(server);
    server.init(null);
    return server;
  }

  private static NodeOptions createOptions(Path directory, List<PeerId> members)
      throws IOException {
    Files.createDirectories(directory);
    NodeOptions options = new NodeOptions();
    options.setInitialConf(new Configuration(members));
    options.setLogUri(directory.resolve("log").toString());
    options.setRaftMetaUri(directory.resolve("meta").toString());
    options.setSharedTimerPool(true);
    options.getRaftOptions().setSync(true);
    options.getRaftOptions().setApplyBatch(256);
    options.getRaftOptions().setOpenStatistics(false);
    options.setFsm(new CounterStateMachine());
    return options;
  }

  private static boolean requestLeader(Node group, PeerId target) {
    boolean isLedByTarget = target.equals(group.getLeaderId());
    if (!isLedByTarget && group.isLeader()) {
      group.transferLeadershipTo(target);
    }
    return isLedByTarget;
  }
}
