package lockstep.shard.legacy;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectName;
import lockstep.shard.ShardStatistics;
import lockstep.shard.legacy.LegacyCommand.AdvanceClock;
import lockstep.shard.legacy.LegacyCommand.AdvanceClockWithoutLimit;
import lockstep.shard.legacy.LegacyCommand.AttemptStep;
import lockstep.shard.legacy.LegacyCommand.CloseSession;
import lockstep.shard.legacy.LegacyCommand.EvictBundle;
import lockstep.shard.legacy.LegacyCommand.ExpireChannel;
import lockstep.shard.legacy.LegacyCommand.ExpireObject;
import lockstep.shard.legacy.LegacyCommand.ExpireTaker;
import lockstep.shard.legacy.LegacyCommand.FlushParts;
import lockstep.shard.legacy.LegacyCommand.InstallBundle;
import lockstep.shard.legacy.LegacyCommand.OpenSession;
import lockstep.shard.legacy.LegacyCommand.Receive;
import lockstep.shard.legacy.LegacyCommand.RecordArrival;
import lockstep.shard.legacy.LegacyCommand.Reject;
import lockstep.shard.legacy.LegacyCommand.ReleaseStagedRoom;
import lockstep.shard.legacy.LegacyCommand.RestartAllLinks;
import lockstep.shard.legacy.LegacyCommand.RestartLink;
import lockstep.shard.legacy.LegacyCommand.SetFormatVersion;
import lockstep.shard.legacy.LegacyCommand.SetWaiterCounts;
import lockstep.shard.legacy.LegacyCommand.Swap;
import lockstep.shard.legacy.LegacyCommand.TransactionStep;
import lockstep.shard.legacy.LegacyCommand.TrimOutboxes;
import lockstep.shard.legacy.LegacyCommand.UseChannel;
import lockstep.shard.legacy.LegacyLinkCommand.Decision;
import lockstep.shard.legacy.LegacyLinkCommand.DropAttempts;
import lockstep.shard.legacy.LegacyLinkCommand.Replay;
import lockstep.shard.legacy.LegacyLinkCommand.Step;
import lockstep.shard.link.Epochs;
import lockstep.shard.link.Link;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.state.ShardState;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The state of a shard whose log has not reached the current format. Its objects, bundles, TTLs and
 * clock are already in the {@link ShardState} that {@link #convertState} completes.
 */
public final class LegacyState {
  public static final int LAST_FORMAT_VERSION = 3;

  /** The limit of an {@link AdvanceClockWithoutLimit}. */
  private static final int FORMAT_2_MAX_PUT_COUNT = 1024;

  private record SessionImage(
      long id,
      long nonceHigh,
      long nonceLow,
      long nextSequence,
      long releasedBelow,
      long silenceMillis,
      List<Long> pending) {}

  private record ResultImage(long sequence, LegacyResult result) {}

  private record WatchImage(ObjectName name, long version, List<Long> sessionIds) {}

  private record EventImage(
      ObjectName name, long previousVersion, long version, byte @Nullable [] value) {}

  private final ShardState state;
  private final LegacyChannels channels;
  private final LegacyClaims claims;
  private final LegacyLinks links = new LegacyLinks();
  private final LegacyTransactions transactions;
  private final LegacyAttempts attempts;
  private final LegacyRecovery recovery;
  private long lastSessionId;

  /** Starts at the beginning of a log. {@code state} must be empty. */
  public LegacyState(ShardState state) {
    this.state = state;
    channels = new LegacyChannels(state.channels);
    claims = new LegacyClaims(channels);
    transactions = new LegacyTransactions(state, channels, claims, links);
    attempts = new LegacyAttempts(state, channels, claims, links, transactions);
    recovery = new LegacyRecovery(state, channels, claims, transactions);
  }

  /** Applies commands. Returns true once it has read the one that starts the current format. */
  public boolean applyUntilCurrentFormat(WireReader entry) {
    while (entry.hasRemaining()) {
      LegacyCommand command = LegacyCommand.CODEC.read(entry);
      if (command instanceof SetFormatVersion start && start.version() > LAST_FORMAT_VERSION) {
        return true;
      }
      applyCommand(command);
    }
    return false;
  }

  private void applyCommand(LegacyCommand command) {
    if (command instanceof UseChannel use) {
      channels.useChannel(use);
    } else if (command instanceof TransactionStep step) {
      transactions.applyStep(step);
    } else if (command instanceof AttemptStep step) {
      attempts.applyStep(step);
    } else if (command instanceof Receive receive) {
      receiveCommand(receive.source(), receive.command());
    } else if (command instanceof Swap swap) {
      state.objects.setValue(swap.name(), swap.value());
    } else if (command instanceof OpenSession) {
      lastSessionId++;
    } else if (command instanceof CloseSession close) {
      channels.closeSession(channels.getSession(close.sessionId()));
    } else if (command instanceof Reject reject) {
      channels.getSession(reject.sessionId()).cancelRequest(reject.sequence(), false);
    } else if (command instanceof ExpireTaker expiry) {
      channels.getSession(expiry.sessionId()).expireTaker(channels.version);
    } else if (command instanceof SetWaiterCounts counts) {
      LegacyChannel channel = channels.getChannel(counts.channel());
      channel.turnCount = counts.turnCount();
      channel.pollCount = counts.pollCount();
      channel.settle();
    } else if (command instanceof FlushParts flush) {
      channels.stagedPuts.flushParts(flush);
    } else if (command instanceof ReleaseStagedRoom release) {
      channels.stagedPuts.releaseRoom(release);
    } else {
      applyMaintenance(command);
    }
  }

  /** The commands that neither this method nor its caller names affect only what clients see. */
  private void applyMaintenance(LegacyCommand command) {
    if (command instanceof InstallBundle install) {
      state.bundles.installBundle(install.id(), install.content());
    } else if (command instanceof EvictBundle eviction) {
      state.bundles.evictBundle(eviction.id());
    } else if (command instanceof AdvanceClock advance) {
      advanceClock(advance.clockMillis(), advance.maxPutCount());
    } else if (command instanceof AdvanceClockWithoutLimit advance) {
      advanceClock(advance.clockMillis(), FORMAT_2_MAX_PUT_COUNT);
    } else if (command instanceof RecordArrival arrival) {
      state.channels.arrivalTimes.startRange(arrival.firstId(), arrival.clockMillis());
    } else if (command instanceof ExpireObject expiry) {
      state.objects.applyWrite(new ObjectWrite.Delete(expiry.name()));
    } else if (command instanceof ExpireChannel expiry) {
      channels.deleteChannel(expiry.name());
    } else if (command instanceof SetFormatVersion start) {
      channels.version = start.version();
    } else if (command instanceof TrimOutboxes trim) {
      trim.positions().forEach(links::trimOutbox);
    } else if (command instanceof RestartLink restart) {
      links.restartLink(restart.shard(), restart.epoch(), channels.version);
    } else if (command instanceof RestartAllLinks restart) {
      lastSessionId = Math.max(lastSessionId, Epochs.getBase(restart.epoch()));
      channels.lastId = Math.max(channels.lastId, Epochs.getBase(restart.epoch()));
      links.ownEpoch = restart.epoch();
      IntStream.range(0, state.shardCount)
          .filter(shard -> shard != state.shard)
          .forEach(shard -> links.restartLink(shard, restart.epoch(), channels.version));
    }
  }

  private void advanceClock(long clockMillis, int maxPutCount) {
    channels.advanceClock(clockMillis, maxPutCount);
    state.channels.expiries.startTtls(clockMillis);
    state.objects.expiries.startTtls(clockMillis);
  }

  private void receiveCommand(int source, @Nullable LegacyLinkCommand command) {
    links.countReceivedCommand(source);
    if (command instanceof Decision decision) {
      transactions.applyDecision(decision, claims.findClaim(source, decision.apply().attemptId()));
    } else if (command instanceof Step step) {
      attempts.receiveStep(source, step);
    } else if (command instanceof Replay replay) {
      recovery.replayDecision(source, replay.decision());
    } else if (command instanceof DropAttempts) {
      recovery.dropAttempts(source);
    }
  }

  /**
   * Ends every session, and moves all else to the {@link ShardState}. This object is then spent.
   */
  public void convertState() {
    channels.closeSessions();
    claims.removeUnusedClaims();
    channels.convertChannels();
    claims.convertClaims(state);
    links.convertLinks(state);
    // The other shard may follow such a restart in the current format, and then awaits a report.
    state.links.findUsedLinks().stream()
        .filter(Link::isRestarting)
        .forEach(link -> state.adoptedKeys.reportKeys(link.getShard()));
    state.sessions.advanceIds(lastSessionId);
  }

  public int findHighestEpoch() {
    return links.findHighestEpoch();
  }

  /** Adds the channels to the statistics of the {@link ShardState}. */
  public ShardStatistics addStatistics(ShardStatistics shared) {
    Collection<LegacyChannel> all = channels.channels.values();
    return new ShardStatistics(
        shared.objectCount(),
        shared.stateBytes() + all.stream().mapToLong(any -> any.queue.getByteCount()).sum(),
        channels.sessions.size(),
        0,
        all.size(),
        all.stream()
            .mapToLong(any -> any.queue.countValues() + any.queue.countWithheldValues())
            .sum(),
        all.stream().mapToLong(any -> any.deliveries.size()).sum(),
        all.stream().mapToLong(any -> any.parkedWrites.size()).sum(),
        claims.copyClaims().size(),
        0,
        shared.bundleCount(),
        0,
        0,
        0,
        shared.topics());
  }

  /** Writes format 3, with empty sections for what this package omits. */
  public SnapshotWriter captureSnapshot() {
    SnapshotWriter snapshot = new SnapshotWriter();
    snapshot.addHeader(LAST_FORMAT_VERSION, state.shard, state.shardCount);
    snapshot.add(Codec.of(Long.class), lastSessionId);
    snapshot.addAll(Codec.of(SessionImage.class), List.of());
    state.bundles.capture(snapshot);
    state.objects.capture(snapshot);
    snapshot.add(Codec.of(Long.class), 0L);
    snapshot.addAll(Codec.of(WatchImage.class), List.of());
    snapshot.addAll(Codec.of(EventImage.class), List.of());
    LegacyChannelSnapshots.capture(channels, snapshot);
    links.captureLinks(snapshot);
    claims.captureClaims(snapshot);
    attempts.capture(snapshot);
    transactions.capture(snapshot);
    claims.captureHeldPuts(snapshot);
    state.objects.expiries.capture(snapshot);
    state.channels.expiries.capture(snapshot);
    recovery.capture(snapshot);
    links.captureReplays(snapshot);
    return snapshot;
  }

  /** Fills this empty state from what follows the header of a snapshot of {@code format}. */
  public void restoreTables(SnapshotReader snapshot, int format) throws IOException {
    lastSessionId = snapshot.read(Codec.of(Long.class));
    for (int count = snapshot.readAll(Codec.of(SessionImage.class)).size(); count > 0; count--) {
      snapshot.readAll(Codec.of(ResultImage.class));
    }
    state.bundles.restore(snapshot);
    state.objects.restore(snapshot);
    snapshot.read(Codec.of(Long.class));
    snapshot.readAll(Codec.of(WatchImage.class));
    snapshot.readAll(Codec.of(EventImage.class));
    LegacyChannelSnapshots.restore(channels, snapshot, format);
    links.restoreLinks(snapshot);
    claims.restoreClaims(snapshot, format);
    attempts.restore(snapshot, format);
    if (format > 1) {
      transactions.restore(snapshot);
      claims.restoreHeldPuts(snapshot, format);
      state.objects.expiries.restore(snapshot);
      state.channels.expiries.restore(snapshot);
    }
    if (format > 2) {
      recovery.restore(snapshot);
      links.restoreReplays(snapshot);
    }
  }
}
