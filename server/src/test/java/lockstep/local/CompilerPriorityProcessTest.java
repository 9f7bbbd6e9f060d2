package lockstep.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class CompilerPriorityProcessTest {
  @Test
  void onlyTheOptimizingCompilerHasALowerPriority(@TempDir Path directory) throws IOException {
    LocalClusterOptions options =
        new LocalClusterOptions(directory)
            .setNodeCount(1)
            .setShardCount(1)
            .addJvmOptions("-Xmx256m", "-XX:TieredStopAtLevel=4", "-XX:CICompilerCount=6");
    try (LocalCluster cluster = LocalCluster.start(options)) {
      Path process = Path.of("/proc/" + cluster.getProcessId(0));
      int serverLevel = readNiceLevels(process, "java").get(0);
      assertThat(readNiceLevels(process, "C2 Compiler"))
          .hasSize(4)
          .containsOnly(Math.min(19, serverLevel + 10));
      assertThat(readNiceLevels(process, "C1 Compiler")).containsOnly(serverLevel);
      assertThat(readNiceLevels(process, "node-0-worker")).containsOnly(serverLevel);
    }
  }

  private static List<Integer> readNiceLevels(Path process, String threadName) throws IOException {
    List<Integer> levels = new ArrayList<>();
    try (Stream<Path> threads = Files.list(process.resolve("task"))) {
      for (Path thread : threads.toList()) {
        try {
          String stat = Files.readString(thread.resolve("stat"));
          if (stat.contains("(" + threadName)) {
            // proc(5): the nice level is the 17th field after the name.
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            levels.add(Integer.parseInt(fields[16]));
          }
        } catch (NoSuchFileException ended) {
          // A thread of the server's start.
        }
      }
    }
    return levels;
  }
}
