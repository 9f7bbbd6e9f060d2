package lockstep.shard.leader.term;

import lockstep.memory.ResourcePressure;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.Result;

/** The refusals that several parts of a leader return. */
public final class Failures {
  private Failures() {}

  public static Result.Failed createLimitFailure(
      String subject, long count, String unit, long limit) {
    return new Result.Failed(
        FailureKind.LIMIT_EXCEEDED,
        subject
            + " has "
            + count
            + " "
            + unit
            + ", and the limit is "
            + limit
            + "; split it into smaller parts");
  }

  public static Result.Failed createPressureFailure(ResourcePressure pressure, int shard) {
    return Result.Failed.createShortage(
        "node "
            + pressure.nodeId()
            + " is "
            + pressure.describeResource()
            + ", so shard "
            + shard
            + " refuses writes that add data; delete objects, drain channels or add capacity");
  }

  public static Result.Failed createReadLimitFailure() {
    return new Result.Failed(
        FailureKind.LIMIT_EXCEEDED,
        "the objects of the transaction exceed "
            + Limits.MAX_TRANSACTION_BYTES
            + " bytes; split it into smaller parts");
  }

  public static Result.Failed createKeyLimitFailure() {
    return new Result.Failed(
        FailureKind.LIMIT_EXCEEDED,
        "the transaction uses more than "
            + Limits.MAX_TRANSACTION_KEYS
            + " keys or "
            + Limits.MAX_TRANSACTION_PUTS
            + " channels; split it into smaller parts");
  }
}
