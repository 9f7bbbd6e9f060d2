package lockstep.shard;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.shard.topic.SegmentDrop;
import lockstep.storage.LostRange;
import org.jspecify.annotations.Nullable;

/**
 * Turns a leader's inputs into commands. Each command is applied to the state at once and added to
 * the open log entry. Everything else that it knows is lost with the term.
 */
public interface ShardLeader {
  void handleClientMessage(ClientEndpoint client, ClientMessage.ShardMessage message);

  /** Handles a message that the leader of {@code sourceShard} passed to {@code sendToShard}. */
  void handleLinkMessage(int sourceShard, LinkMessage message);

  /** Prepares for {@link #handleLinkMessage} on each of {@code inputs}. It changes no state. */
  void prefetchState(List<LinkInput> inputs);

  /** Reports that {@code shard} has a new leader, or that messages to it may have been lost. */
  void handleLinkReset(int shard);

  /** Runs timers. Called about every 50 ms. */
  void handleTick();

  /**
   * Starts to move {@code key}, if this shard owns it: from its home to pool {@code destination},
   * or from a pool to its home. It may have no effect.
   */
  void requestMove(ObjectName key, int destination);

  /**
   * Logs the deletion of {@link StateMachine#dropBlocks}, even if subscriptions need the values.
   * Returns null if the segment is not retained.
   */
  @Nullable SegmentDrop dropBlocks(LostRange range, boolean isDryRun);

  /**
   * On shard 0, logs {@code changed} with the next revision. It has the revision that it was
   * derived from, and is ignored if the shard has a later one.
   */
  void changePolicy(AccessPolicy changed);

  /** Returns up to {@code limit} objects that are released to a shard that is unreachable. */
  List<ObjectName> findStuckKeys(int limit);

  /** Captures the answer to {@code query}. Any thread may then compute it, which can take long. */
  Supplier<ShardReport> inspect(ShardQuery query);

  /** Calls {@code onResult} now, or in a later input unless the term ends. It appends nothing. */
  void peekValues(Operation.PeekValues peek, Consumer<Result> onResult);

  /** Returns the size of the open entry, 0 if it has no command. */
  int getEntryBytes();

  /** Closes the open entry and returns it. May be called between any two inputs. */
  byte[] takeEntry();

  /** Ends the term. The open entry is empty. */
  void stop();
}
