package lockstep.admin;

import java.util.List;
import lockstep.storage.LostRange;
import lockstep.wire.Tag;

/**
 * A request about one {@link Survivor}, which an earlier {@link RecoveryRequest.FindSurvivors} on
 * the connection has listed. Only a server that supports version 5 understands it.
 */
public sealed interface CopyRequest {
  /** Verifies every block of its topics. Answered with {@link AdminReply.DamagedRanges}. */
  @Tag(0)
  record FindDamage() implements CopyRequest {}

  /** Answered with the first intact {@link AdminReply.Blocks} inside {@code range}. */
  @Tag(1)
  record ReadBlocks(LostRange range) implements CopyRequest {}

  /** Durably overwrites damaged blocks with the encoded {@code blocks} of another copy. */
  @Tag(2)
  record RepairBlocks(List<byte[]> blocks) implements CopyRequest {}

  /** Answered with {@link AdminReply.MovedKeys}, or {@link AdminReply.Done} if it is not loaded. */
  @Tag(3)
  record ListMovedKeys() implements CopyRequest {}

  /** Answered with {@link AdminReply.Log}. */
  @Tag(4)
  record DescribeLog() implements CopyRequest {}
}
