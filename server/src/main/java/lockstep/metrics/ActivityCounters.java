package lockstep.metrics;

import lockstep.protocol.DeliveredValue;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;

/** Counts what the leaders on one event loop have done. Confined to that loop. */
public final class ActivityCounters {
  /**
   * The counts since the node started.
   *
   * @param refusalCount requests, reads and sessions that were refused because of a limit
   * @param denialCount requests, reads and watches that lacked a permission
   * @param termCount terms that were started as leader
   * @param electionCount those of these terms that no leader handed over
   */
  public record Totals(
      long requestCount,
      long readCount,
      long deliveryCount,
      long redeliveryCount,
      long refusalCount,
      long denialCount,
      long termCount,
      long electionCount,
      LatencyHistogram.Counts commitLatencies) {
    public static final Totals ZERO =
        new Totals(0, 0, 0, 0, 0, 0, 0, 0, LatencyHistogram.Counts.ZERO);

    public Totals add(Totals other) {
      return new Totals(
          requestCount + other.requestCount,
          readCount + other.readCount,
          deliveryCount + other.deliveryCount,
          redeliveryCount + other.redeliveryCount,
          refusalCount + other.refusalCount,
          denialCount + other.denialCount,
          termCount + other.termCount,
          electionCount + other.electionCount,
          commitLatencies.add(other.commitLatencies));
    }
  }

  private final LatencyHistogram commitLatencies = new LatencyHistogram();
  private long requestCount;
  private long readCount;
  private long deliveryCount;
  private long redeliveryCount;
  private long refusalCount;
  private long denialCount;
  private long termCount;
  private long electionCount;

  public LatencyHistogram getCommitLatencies() {
    return commitLatencies;
  }

  public void countTerm(boolean isHandOver) {
    termCount++;
    electionCount += isHandOver ? 0 : 1;
  }

  public void countOutput(ServerMessage message) {
    if (message instanceof ServerMessage.Reply reply) {
      requestCount++;
      if (reply.result() instanceof Result.Taken taken) {
        countDelivery(taken.delivery());
      } else if (reply.result() instanceof Result.Failed failed) {
        refusalCount += failed.kind() == FailureKind.LIMIT_EXCEEDED ? 1 : 0;
        denialCount += failed.kind() == FailureKind.FORBIDDEN ? 1 : 0;
      }
    } else if (message instanceof ServerMessage.ReadReply
        || message instanceof ServerMessage.ScanReply) {
      readCount++;
    } else if (message instanceof ServerMessage.Delivered delivered) {
      countDelivery(delivered.delivery());
    } else if (message instanceof ServerMessage.ReadRefused
        || message instanceof ServerMessage.AttachRefused) {
      refusalCount++;
    } else if (message instanceof ServerMessage.ReadDenied
        || message instanceof ServerMessage.WatchDenied) {
      denialCount++;
    }
  }

  private void countDelivery(DeliveredValue delivery) {
    deliveryCount++;
    redeliveryCount += delivery.deliveryCount() > 1 ? 1 : 0;
  }

  public Totals getTotals() {
    return new Totals(
        requestCount,
        readCount,
        deliveryCount,
        redeliveryCount,
        refusalCount,
        denialCount,
        termCount,
        electionCount,
        commitLatencies.getCounts());
  }
}
