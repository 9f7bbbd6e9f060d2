package lockstep.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.Test;

class ActivityTest {
  @Test
  void countsRefusalsAmongRequests() {
    ActivityCounters activity = new ActivityCounters();
    for (Result result :
        List.of(new Result.Done(), new Result.Failed(FailureKind.LIMIT_EXCEEDED, "too large"))) {
      activity.countOutput(new ServerMessage.Reply(0, 1, 1, CommitReceipt.NONE, result));
    }

    ActivityCounters.Totals totals = ActivityCounters.Totals.ZERO.add(activity.getTotals());

    assertThat(totals.requestCount()).isEqualTo(2);
    assertThat(totals.refusalCount()).isEqualTo(1);
  }

  @Test
  void countsDenialsOfRequestsAndReads() {
    ActivityCounters activity = new ActivityCounters();
    Result.Failed denial = new Result.Failed(FailureKind.FORBIDDEN, "no grant");
    activity.countOutput(new ServerMessage.Reply(0, 1, 1, CommitReceipt.NONE, denial));
    activity.countOutput(new ServerMessage.ReadDenied(0, 1, denial));

    ActivityCounters.Totals totals = ActivityCounters.Totals.ZERO.add(activity.getTotals());

    assertThat(totals.denialCount()).isEqualTo(2);
    assertThat(totals.refusalCount()).isZero();
  }
}
