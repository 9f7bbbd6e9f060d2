package lockstep.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lockstep.evaluation.StalledCalls;
import lockstep.peer.ControlMessage;
import lockstep.protocol.Call;
import org.junit.jupiter.api.Test;

class StallGuardTest {
  private static final Call CALL = new Call(null, new byte[] {1});

  private final List<Throwable> haltCauses = new ArrayList<>();
  private final StalledCalls ownCalls = new StalledCalls();
  private final StalledCalls peerCalls = new StalledCalls();
  private final StallGuard peerGuard = new StallGuard(peerCalls, message -> {}, haltCauses::add);
  private final StallGuard ownGuard = new StallGuard(ownCalls, this::sendToPeer, haltCauses::add);

  private void sendToPeer(ControlMessage message) {
    ControlMessage received = ControlMessage.CODEC.decode(ControlMessage.CODEC.encode(message));
    peerGuard.refuseCall((ControlMessage.CallStalled) received, 0);
  }

  private void reportStall(long cpuMillis) {
    ownCalls.reportStall(
        this, new StalledCalls.Stall(StalledCalls.CallDigest.compute(CALL), cpuMillis));
    ownGuard.handleTick(0);
  }

  @Test
  void everyNodeRefusesAStalledCallForALimitedTime() {
    reportStall(300);
    peerGuard.handleTick(StallGuard.REFUSAL_NANOS);

    assertThat(ownCalls.isRefused(CALL)).isTrue();
    assertThat(peerCalls.isRefused(new Call(null, new byte[] {1}))).isTrue();
    assertThat(peerCalls.isRefused(new Call(null, new byte[] {2}))).isFalse();
    assertThat(haltCauses).isEmpty();

    peerGuard.handleTick(StallGuard.REFUSAL_NANOS + 1);
    assertThat(peerCalls.isRefused(CALL)).isFalse();
  }

  @Test
  void onlyTheStalledNodeHaltsIfTheCallContinues() {
    reportStall(StallGuard.MAX_STALL_CPU_MILLIS + 1);
    peerGuard.handleTick(0);

    assertThat(haltCauses).hasSize(1);
  }
}
