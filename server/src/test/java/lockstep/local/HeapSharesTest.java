package lockstep.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lockstep.memory.MemoryBudget;
import lockstep.memory.MemoryBudget.Use;
import lockstep.node.ResourceLimits;
import lockstep.protocol.Limits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapSharesTest {
  /** Each size is just above a fraction of a heap region, so it wastes the most. */
  @ParameterizedTest
  @ValueSource(ints = {350_000, 530_000, 1_050_000, 2_100_000, 3_400_000, Limits.MAX_VALUE_BYTES})
  void allPoolsFitInTheHeapTogether(int valueBytes) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(JavaExecutable.PATH));
    command.addAll(ServerProcess.readDefaultJvmOptions(List.of()));
    command.addAll(List.of("-Xmx1g", "-XX:ActiveProcessorCount=2"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(PoolFiller.class.getName(), String.valueOf(valueBytes)));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Allocates the sum of the heap's pools, in arrays whose size is the argument. */
  static final class PoolFiller {
    /** Parts of the state, and memory outside the heap. */
    private static final List<Use> EXCLUDED_USES =
        List.of(Use.RESULTS, Use.WATCH_HISTORY, Use.SOCKET_BUFFERS);

    private PoolFiller() {}

    public static void main(String[] arguments) {
      MemoryBudget budget =
          ResourceLimits.createDefaults(Runtime.getRuntime().maxMemory()).createMemoryBudget();
      long totalBytes =
          Arrays.stream(Use.values())
              .filter(use -> !EXCLUDED_USES.contains(use))
              .mapToLong(use -> budget.getPool(use).getLimitBytes())
              .sum();
      int valueBytes = Integer.parseInt(arguments[0]);
      byte[][] values = new byte[(int) (totalBytes / valueBytes)][valueBytes];
      System.out.println("allocated " + values.length + " values");
    }
  }
}
