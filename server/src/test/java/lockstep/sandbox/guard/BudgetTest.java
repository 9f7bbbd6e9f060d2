package lockstep.sandbox.guard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private static final int MIB = 1 << 20;

  @Test
  void budgetHasTheRegionSizeOfThisJvm() {
    String regionBytes =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("G1HeapRegionSize")
            .getValue();
    assertThat(new Budget(1, 1, 1).regionBytes()).isEqualTo(Long.parseLong(regionBytes));
    assertThat(AllocationLimits.computePaddingBytes(9 * MIB, MIB)).isLessThan(MIB);
    assertThat(AllocationLimits.computePaddingBytes(9 * MIB, 0)).isZero();
  }
}
