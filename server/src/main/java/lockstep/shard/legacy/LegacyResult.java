package lockstep.shard.legacy;

import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** The results of formats 1 to 3, which are only read to be skipped. */
sealed interface LegacyResult {
  @Tag(0)
  record Done() implements LegacyResult {}

  @Tag(1)
  record Returned(byte[] value) implements LegacyResult {}

  @Tag(2)
  record Failed(int kind, String message, byte @Nullable [] exception) implements LegacyResult {}

  @Tag(3)
  record NotApplied() implements LegacyResult {}

  @Tag(4)
  record Closed() implements LegacyResult {}

  @Tag(5)
  record WouldBlock() implements LegacyResult {}

  @Tag(6)
  record Taken(DeliveredValue delivery) implements LegacyResult {}

  @Tag(7)
  record ChannelOpened(ChannelBuffer buffer) implements LegacyResult {}

  @Tag(8)
  record Watching(long version, byte[] value) implements LegacyResult {}

  @Tag(9)
  record Redirected() implements LegacyResult {}

  @Tag(20)
  record ChannelFull(ObjectName channel) implements LegacyResult {}

  @Tag(25)
  record ShardUnreachable(int shard) implements LegacyResult {}

  @Tag(26)
  record Statistics(int buffered, int delayed, int held, int takers, long age)
      implements LegacyResult {}

  @Tag(30)
  record Notified(int noticeCount, boolean hasMoreValues) implements LegacyResult {}

  @Tag(60)
  record DemandReduced(int count) implements LegacyResult {}

  @Tag(100)
  record AttemptStarted(int attemptNumber) implements LegacyResult {}

  @Tag(120)
  record OutcomeLost() implements LegacyResult {}

  @Tag(142)
  record ChannelIdentified(long channelId) implements LegacyResult {}
}
