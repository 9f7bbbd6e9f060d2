package lockstep.shard.machine;

import java.io.InputStream;
import java.util.List;
import java.util.stream.Stream;
import lockstep.evaluation.Evaluator;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.BundleId;
import lockstep.shard.CopySummary;
import lockstep.shard.LeaderContext;
import lockstep.shard.ShardLeader;
import lockstep.shard.ShardOptions;
import lockstep.shard.ShardStatistics;
import lockstep.shard.StateMachine;
import lockstep.shard.leader.LeaderDispatcher;
import lockstep.shard.legacy.LegacyState;
import lockstep.shard.link.Link;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.state.StateRecovery;
import lockstep.shard.topic.StoredPartition;
import lockstep.storage.LostRange;
import lockstep.storage.SegmentManifest;
import lockstep.storage.TopicBlock;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Applies log entries to a {@link ShardState}, or lends it to a {@link LeaderDispatcher}. */
final class ShardStateMachine implements StateMachine {
  private final ShardState state;
  private final ShardOptions options;
  private final Evaluator evaluator;

  /** Applies the log, and fills {@link #state}, until the log reaches the current format. */
  private @Nullable LegacyState legacy;

  ShardStateMachine(
      ShardState state, @Nullable LegacyState legacy, ShardOptions options, Evaluator evaluator) {
    this.state = state;
    this.legacy = legacy;
    this.options = options;
    this.evaluator = evaluator;
  }

  ShardState getState() {
    return state;
  }

  @Override
  public void applyEntry(long index, byte[] entry) {
    WireReader reader = new WireReader(entry);
    if (legacy != null && legacy.applyUntilCurrentFormat(reader)) {
      convertState();
    }
    for (CommandReader commands = new CommandReader(state, reader); commands.hasRemaining(); ) {
      Command command = commands.readCommand();
      command.applyTo(state);
      if (command instanceof Command.InstallBundle install) {
        preloadBundle(install.id());
      }
    }
  }

  private void convertState() {
    if (legacy != null) {
      legacy.convertState();
      legacy = null;
    }
  }

  @Override
  public Snapshot captureSnapshot() {
    SnapshotWriter writer = legacy == null ? state.captureSnapshot() : legacy.captureSnapshot();
    SegmentManifest manifest = state.topics.createManifest();
    return new Snapshot() {
      @Override
      public InputStream openStream() {
        return writer.openStream();
      }

      @Override
      public SegmentManifest getManifest() {
        return manifest;
      }
    };
  }

  @Override
  public List<TopicBlock> takeSealedBlocks() {
    return state.topics.takeSealedBlocks();
  }

  @Override
  public void dropBlocks(LostRange range, int clusterVersion) {
    StateRecovery.dropBlocks(state, range, clusterVersion);
  }

  @Override
  public void markStateLost() {
    state.movedKeys.markStateLost();
  }

  @Override
  public CopySummary createSummary() {
    return new CopySummary(
        StoredPartition.listPartitions(state.topics),
        state.movedKeys.getKeys().stream()
            .map(key -> new CopySummary.MovedKey(key, state.movedKeys.findPool(key)))
            .toList(),
        Stream.concat(
                state.adoptedKeys.getKeys().stream(), state.adoptedKeys.returns.getKeys().stream())
            .toList());
  }

  @Override
  public void startEpoch(int epoch) {
    convertState();
    StateRecovery.startEpoch(state, epoch);
  }

  @Override
  public int findHighestEpoch() {
    return legacy == null ? state.links.findHighestEpoch() : legacy.findHighestEpoch();
  }

  @Override
  public ShardLeader startLeading(LeaderContext context) {
    boolean hasOldFormat = legacy != null;
    convertState();
    LeaderDispatcher leader = new LeaderDispatcher(state, context, options, evaluator);
    if (hasOldFormat) {
      leader.logFormatVersion();
    }
    return leader;
  }

  @Override
  public void preloadBundles() {
    state.bundles.getIds().forEach(this::preloadBundle);
  }

  /** Loads a bundle before this replica leads, so that its first calls need not wait. */
  private void preloadBundle(BundleId id) {
    byte[] content = state.bundles.getContent(id);
    // Large bundles that are no longer used would displace those that are.
    if (!evaluator.isBundleLoaded(id)
        && (content.length < Evaluator.LARGE_BUNDLE_BYTES || state.bundles.isReferenced(id))) {
      evaluator.loadBundle(id, content, () -> {});
    }
  }

  @Override
  public ShardStatistics getStatistics() {
    ShardStatistics statistics = computeStatistics(state);
    return legacy == null ? statistics : legacy.addStatistics(statistics);
  }

  @Override
  public void limitCuts(MemoryAccount account, long limitBytes) {
    account.setBytes(state.cuts.estimateHeapBytes());
    long usedBytes = account.getPool().getUsedBytes();
    if (usedBytes > limitBytes) {
      state.cuts.dropContents((long) ((double) account.getBytes() * limitBytes / usedBytes));
      account.setBytes(state.cuts.estimateHeapBytes());
    }
  }

  static ShardStatistics computeStatistics(ShardState state) {
    List<Link> links = state.links.findUsedLinks();
    long stateBytes =
        state.objects.getByteCount()
            + state.objects.expiries.estimateHeapBytes()
            + state.channels.expiries.estimateHeapBytes()
            + state.movedKeys.estimateHeapBytes()
            + state.adoptedKeys.estimateHeapBytes()
            + state.bundles.getByteCount()
            + state.watches.getByteCount()
            + state.sessions.countBytes()
            + state.channels.countBytes()
            + state.topics.estimateHeapBytes()
            + state.heldPuts.getByteCount()
            + links.stream().mapToLong(Link::getOutboxBytes).sum();
    return new ShardStatistics(
        state.objects.getObjectCount() - state.movedKeys.countCopies(),
        stateBytes,
        state.sessions.getSessions().size(),
        state.sessions.countRetainedResults(),
        state.channels.getChannelCount(),
        state.channels.countBufferedValues(),
        state.channels.countHeldDeliveries(),
        state.channels.countParkedWrites(),
        state.claims.getClaimCount()
            + state.heldPuts.getAttemptCount()
            + state.coordinator.getWithheldResults().size()
            + state.sessions.countDeferredRequests(),
        links.stream().mapToLong(Link::getOutboxSize).sum(),
        state.bundles.getIds().size(),
        state.adoptedKeys.getKeys().size(),
        state.movedKeys.getMoveCount(),
        state.cuts.getCuts().size(),
        state.topics.measureUsage());
  }
}
