package lockstep.shard;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import lockstep.memory.MemoryAccount;
import lockstep.storage.LostRange;
import lockstep.storage.SegmentManifest;
import lockstep.storage.TopicBlock;

/**
 * The replicated state of one shard: a deterministic function of its log entries. It has no thread,
 * socket, file or clock, and one thread uses it at a time.
 */
public interface StateMachine {
  /** Applies an entry that {@link ShardLeader#takeEntry} produced. Never runs a function. */
  void applyEntry(long index, byte[] entry);

  /** Captures the current state in time that does not depend on the size of the stored values. */
  Snapshot captureSnapshot();

  /**
   * Starts a term as leader. The state includes every entry of the log, committed or not. Until
   * {@link ShardLeader#stop}, only the result changes the state.
   */
  ShardLeader startLeading(LeaderContext context);

  /** Starts loading the shard's bundles, so that a failover does not wait for them. */
  void preloadBundles();

  ShardStatistics getStatistics();

  /**
   * Counts the cuts of this follower in {@code account}, and frees their proportion of what its
   * pool has beyond {@code limitBytes}. It changes nothing that a snapshot stores.
   */
  void limitCuts(MemoryAccount account, long limitBytes);

  /**
   * Prepares this state, which has no leader, to continue in {@code epoch} of a forced recovery.
   */
  void startEpoch(int epoch);

  /** Returns the highest epoch of any shard that this state knows of. */
  int findHighestEpoch();

  /**
   * Returns the blocks of topics that the commands since the last call have sealed, which the
   * caller stores once those have committed. Unlike the other methods, it is thread-safe.
   */
  List<TopicBlock> takeSealedBlocks();

  /**
   * Deletes the values of {@code range}, and seals fillers for its blocks. Before version 5 it
   * deletes the segment and the earlier ones of its partition instead. The state has no leader.
   */
  void dropBlocks(LostRange range, int clusterVersion);

  /** Records that this empty state replaces one of which no copy survives, before its epoch. */
  void markStateLost();

  CopySummary createSummary();

  /** Immutable state, which any thread may write out. Equal states write equal bytes. */
  interface Snapshot {
    /** Returns the encoded state, in a stream that needs no closing. */
    InputStream openStream();

    /** Returns the files of topics that the state refers to. */
    SegmentManifest getManifest();

    default void writeTo(OutputStream output) throws IOException {
      openStream().transferTo(output);
    }
  }
}
