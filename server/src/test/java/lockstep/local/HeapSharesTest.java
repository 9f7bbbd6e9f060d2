package lockstep.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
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

  /** Allocates all pools of the heap. The argument is the size of an encoded value. */
  static final class PoolFiller {
    private static final int DECODED_OBJECT_BYTES = 1000;

    private PoolFiller() {}

    public static void main(String[] arguments) {
      MemoryBudget budget =
          ResourceLimits.createDefaults(Runtime.getRuntime().maxMemory()).createMemoryBudget();
      List<byte[][]> pools = new ArrayList<>();
      for (Use use : Use.values()) {
        int arrayBytes =
            switch (use) {
              // These are part of the state, or outside the heap.
              case RESULTS, ABSENT_RESULTS, WATCH_HISTORY, SOCKET_BUFFERS -> 0;
              case CODE, COMPARATOR_CODE, DECODED_VALUES -> DECODED_OBJECT_BYTES;
              default -> Integer.parseInt(arguments[0]);
            };
        if (arrayBytes > 0) {
          pools.add(new byte[(int) (budget.getPool(use).getLimitBytes() / arrayBytes)][arrayBytes]);
        }
      }
      System.out.println("allocated " + pools.size() + " pools");
    }
  }
}
