package lockstep.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lockstep.environment.ResourceLimits;
import lockstep.memory.MemoryBudget;
import lockstep.memory.MemoryBudget.Use;
import lockstep.protocol.Limits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HeapSharesTest {
  private static final long HEAP_BYTES = 1 << 30;
  private static final int SMALL_OBJECT_BYTES = 1000;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int SHARED_CLASS_REGION_COUNT = 2;

  /** Excludes the parts of the state, and memory outside the heap. */
  private static final List<Use> HEAP_USES =
      Arrays.stream(Use.values())
          .filter(
              use ->
                  !List.of(
                          Use.SESSIONS,
                          Use.RESULTS,
                          Use.ABSENT_RESULTS,
                          Use.WATCH_HISTORY,
                          Use.SOCKET_BUFFERS)
                      .contains(use))
          .toList();

  /** Each size is just above a fraction of a heap region, so it wastes the most. */
  static List<Integer> listValueSizes() {
    return List.of(350_000, 530_000, 1_050_000, 2_100_000, 3_400_000, Limits.MAX_VALUE_BYTES);
  }

  /**
   * Computed, because this case leaves one region, with which a real allocation is not reliable.
   */
  @ParameterizedTest
  @MethodSource("listValueSizes")
  void regionsSufficeIfCodeAlsoConsistsOfLargeArrays(int valueBytes) throws IOException {
    long regionBytes =
        ServerProcess.readDefaultJvmOptions(List.of()).stream()
            .filter(option -> option.startsWith("-XX:G1HeapRegionSize="))
            .mapToLong(option -> Long.parseLong(option.replaceAll(".*=|m$", "")) << 20)
            .findFirst()
            .orElseThrow();
    double regionCount = SHARED_CLASS_REGION_COUNT;
    for (Use use : HEAP_USES) {
      // This pool counts 24 times the encoded size, which only small objects reach.
      int arrayBytes = use == Use.DECODED_VALUES ? SMALL_OBJECT_BYTES : valueBytes;
      long arraysPerRegion = regionBytes / (arrayBytes + ARRAY_HEADER_BYTES);
      regionCount += (double) countArrays(use, arrayBytes) / arraysPerRegion;
    }
    assertThat(regionCount + 1).isLessThanOrEqualTo((double) HEAP_BYTES / regionBytes);
  }

  @ParameterizedTest
  @MethodSource("listValueSizes")
  void allPoolsFitInTheHeapTogether(int valueBytes) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(JavaExecutable.PATH));
    command.addAll(ServerProcess.readDefaultJvmOptions(List.of()));
    command.addAll(List.of("-Xmx" + HEAP_BYTES, "-XX:ActiveProcessorCount=2"));
    // Each thread of a full collection leaves one region partly filled.
    command.add("-XX:ParallelGCThreads=1");
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(PoolFiller.class.getName(), String.valueOf(valueBytes)));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static int countArrays(Use use, int arrayBytes) {
    MemoryBudget budget = ResourceLimits.createDefaults(HEAP_BYTES).createMemoryBudget();
    return (int) (budget.getPool(use).getLimitBytes() / arrayBytes);
  }

  /** Allocates all pools of the heap. The argument is the size of an encoded value. */
  static final class PoolFiller {
    private PoolFiller() {}

    public static void main(String[] arguments) {
      List<byte[][]> pools = new ArrayList<>();
      for (Use use : HEAP_USES) {
        int arrayBytes =
            switch (use) {
              case CODE, COMPARATOR_CODE, DECODED_VALUES -> SMALL_OBJECT_BYTES;
              default -> Integer.parseInt(arguments[0]);
            };
        pools.add(new byte[countArrays(use, arrayBytes)][arrayBytes]);
      }
      System.out.println("allocated " + pools.size() + " pools");
    }
  }
}
