package lockstep.sandbox.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BudgetTest {
  private static final int MIB = 1 << 20;

  static final class RegionSizePrinter {
    private RegionSizePrinter() {}

    public static void main(String[] arguments) {
      System.out.print(new Budget(1, 1, 1).regionBytes());
    }
  }

  /** The default size depends on the machine's memory, so each case starts a JVM. */
  @ParameterizedTest
  @CsvSource({"-XX:+UseG1GC, 2097152", "-XX:+UseSerialGC, 0"})
  void budgetHasTheRegionSizeOfItsJvm(String collectorOption, String expectedBytes)
      throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                collectorOption,
                "-XX:G1HeapRegionSize=2m",
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                RegionSizePrinter.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(process.getInputStream()).asString(UTF_8).isEqualTo(expectedBytes);
  }

  @Test
  void largeArrayWastesLessThanARegion() {
    assertThat(AllocationLimits.computePaddingBytes(9 * MIB, MIB)).isLessThan(MIB);
    assertThat(AllocationLimits.computePaddingBytes(9 * MIB, 0)).isZero();
  }
}
