package lockstep.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The fuzz tests of this module rely on the JVM options in its pom.xml. */
@Tag("fuzz")
class MemoryCapTest {
  @Test
  void anOversizedAllocationEndsTheTestRun() {
    assertThat(Runtime.getRuntime().maxMemory()).isLessThanOrEqualTo(128L << 20);
    assertThat(ManagementFactory.getRuntimeMXBean().getInputArguments())
        .contains("-XX:+ExitOnOutOfMemoryError");
  }
}
