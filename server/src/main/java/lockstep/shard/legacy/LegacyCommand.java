package lockstep.shard.legacy;

import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.Effects;
import lockstep.shard.link.Footprint;
import lockstep.wire.Codec;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** The log commands of formats 1 to 3. */
sealed interface LegacyCommand {
  Codec<LegacyCommand> CODEC = Codec.of(LegacyCommand.class);

  /** A command for {@link LegacyTransactions}. */
  sealed interface TransactionStep extends LegacyCommand {}

  /** A command for {@link LegacyAttempts}. */
  sealed interface AttemptStep extends LegacyCommand {}

  record Outcome(Effects effects, byte @Nullable [] result, @Nullable BundleId validatorBundle) {}

  record RequestId(int origin, long sessionId, long sequence) {}

  record Proposal(
      long attemptId,
      int step,
      long rank,
      Footprint footprint,
      boolean canOverflow,
      @Nullable RequestId request) {}

  record LinkPosition(int shard, long commandCount) {}

  record WatchPosition(ObjectName name, long version) {}

  @Tag(0)
  record OpenSession(long nonceHigh, long nonceLow) implements LegacyCommand {}

  @Tag(1)
  record CloseSession(long sessionId) implements LegacyCommand {}

  @Tag(2)
  record ReleaseBelow(long sessionId, long sequence) implements LegacyCommand {}

  @Tag(3)
  record ReleaseRange(long sessionId, long start, long end) implements LegacyCommand {}

  @Tag(4)
  record Defer(long sessionId, long sequence) implements LegacyCommand {}

  @Tag(5)
  record Reject(long sessionId, long sequence, LegacyResult result) implements LegacyCommand {}

  @Tag(6)
  record InstallBundle(BundleId id, byte[] content) implements LegacyCommand {}

  @Tag(7)
  record EvictBundle(BundleId id) implements LegacyCommand {}

  @Tag(8)
  record Watch(long sessionId, long sequence, ObjectName name) implements LegacyCommand {}

  @Tag(9)
  record Unwatch(long sessionId, long sequence, ObjectName name) implements LegacyCommand {}

  @Tag(10)
  record UseChannel(long sessionId, long sequence, LegacyOperation operation)
      implements LegacyCommand {}

  @Tag(11)
  record ExpireTaker(long sessionId) implements LegacyCommand {}

  @Tag(15)
  record SetSilence(long sessionId, long millis) implements LegacyCommand {}

  @Tag(16)
  record TrimWatchHistory(long maxBytes) implements LegacyCommand {}

  @Tag(20)
  record Swap(long sessionId, long sequence, ObjectName name, byte[] value)
      implements LegacyCommand {}

  @Tag(21)
  record CommitLocally(long sessionId, long sequence, Outcome outcome) implements TransactionStep {}

  @Tag(22)
  record BeginAttempt(
      long sessionId, long sequence, long rank, Footprint footprint, boolean canOverflow)
      implements AttemptStep {}

  @Tag(23)
  record YieldAttempt(long attemptId, int participant) implements AttemptStep {}

  @Tag(24)
  record ExtendAttempt(long attemptId, Footprint footprint) implements AttemptStep {}

  @Tag(25)
  record ExecuteAttempt(long attemptId, Outcome outcome) implements AttemptStep {}

  @Tag(26)
  record CancelAttempt(long attemptId) implements AttemptStep {}

  @Tag(27)
  record Reveal(long attemptId) implements TransactionStep {}

  @Tag(30)
  record Receive(int source, @Nullable LegacyLinkCommand command) implements LegacyCommand {}

  @Tag(31)
  record Withdraw(int coordinator, long attemptId) implements TransactionStep {}

  @Tag(32)
  record TrimOutboxes(List<LinkPosition> positions) implements LegacyCommand {}

  @Tag(33)
  record GrantAttempt(int coordinator, long attemptId) implements AttemptStep {}

  @Tag(40)
  record RestartLink(int shard, int epoch) implements LegacyCommand {}

  @Tag(50)
  record AdvanceClockWithoutLimit(long clockMillis) implements LegacyCommand {}

  @Tag(51)
  record SetFormatVersion(int version) implements LegacyCommand {}

  @Tag(52)
  record RecordArrival(long firstId, long clockMillis) implements LegacyCommand {}

  @Tag(60)
  record Execute(
      long attemptId, long position, RequestId request, List<Integer> participants, Outcome outcome)
      implements TransactionStep {}

  @Tag(61)
  record Abort(long attemptId, List<Integer> participants) implements TransactionStep {}

  @Tag(62)
  record Grant(int coordinator, Proposal proposal) implements TransactionStep {}

  @Tag(70)
  record ExpireObject(ObjectName name) implements LegacyCommand {}

  @Tag(71)
  record ExpireChannel(ObjectName name) implements LegacyCommand {}

  @Tag(90)
  record ReleaseWatchEvents(List<WatchPosition> positions) implements LegacyCommand {}

  @Tag(100)
  record AdvanceClock(long clockMillis, int maxPutCount) implements LegacyCommand {}

  @Tag(101)
  record SetWaiterCounts(ObjectName channel, int turnCount, int pollCount)
      implements LegacyCommand {}

  @Tag(102)
  record GrantInTurn(Grant grant, List<ObjectName> turnChannels) implements TransactionStep {}

  @Tag(103)
  record FlushParts(long sessionId, ObjectName channel, long putId) implements LegacyCommand {}

  @Tag(117)
  record ReleaseStagedRoom(long sessionId, ObjectName channel, long putId)
      implements LegacyCommand {}

  @Tag(120)
  record RestartAllLinks(int epoch) implements LegacyCommand {}
}
