package lockstep.simulation.cluster;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.LinkInput;
import lockstep.shard.LinkMessage;
import lockstep.shard.ShardLeader;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.shard.topic.SegmentDrop;
import lockstep.storage.LostRange;
import org.jspecify.annotations.Nullable;

/** Passes every call to another leader. A subclass overrides those that it observes. */
public abstract class ForwardingLeader implements ShardLeader {
  protected final ShardLeader leader;

  protected ForwardingLeader(ShardLeader leader) {
    this.leader = leader;
  }

  @Override
  public void handleClientMessage(ClientEndpoint client, ClientMessage.ShardMessage message) {
    leader.handleClientMessage(client, message);
  }

  @Override
  public void prefetchState(List<LinkInput> inputs) {
    leader.prefetchState(inputs);
  }

  @Override
  public void handleLinkMessage(int sourceShard, LinkMessage message) {
    leader.handleLinkMessage(sourceShard, message);
  }

  @Override
  public void handleLinkReset(int shard) {
    leader.handleLinkReset(shard);
  }

  @Override
  public void handleTick() {
    leader.handleTick();
  }

  @Override
  public void requestMove(ObjectName key, int destination) {
    leader.requestMove(key, destination);
  }

  @Override
  public @Nullable SegmentDrop dropBlocks(LostRange range, boolean isDryRun) {
    return leader.dropBlocks(range, isDryRun);
  }

  @Override
  public void changePolicy(AccessPolicy changed) {
    leader.changePolicy(changed);
  }

  @Override
  public List<ObjectName> findStuckKeys(int limit) {
    return leader.findStuckKeys(limit);
  }

  @Override
  public Supplier<ShardReport> inspect(ShardQuery query) {
    return leader.inspect(query);
  }

  @Override
  public void peekValues(Operation.PeekValues peek, Consumer<Result> onResult) {
    leader.peekValues(peek, onResult);
  }

  @Override
  public int getEntryBytes() {
    return leader.getEntryBytes();
  }

  @Override
  public byte[] takeEntry() {
    return leader.takeEntry();
  }

  @Override
  public void stop() {
    leader.stop();
  }
}
