package lockstep.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProcessesTest {
  private static final Pattern WAIT_BY_ID =
      Pattern.compile("onExit\\(\\)\\s*\\.(join|get|completeOnTimeout)\\(");

  @Test
  void killEndsTheProcessDespiteAnInterruptAndCanBeRepeated() throws IOException {
    Process process = new ProcessBuilder("sleep", "600").start();
    Thread.currentThread().interrupt();
    Processes.killProcess(process);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(process.isAlive()).isFalse();
    Processes.killProcess(process);
  }

  @Test
  void noSourceWaitsForAProcessByItsId() throws IOException {
    for (String module : List.of("common", "client", "server", "harness", "peers")) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src"))) {
        for (Path file : files.filter(path -> path.toString().endsWith(".java")).toList()) {
          assertThat(WAIT_BY_ID.matcher(Files.readString(file)).find())
              .as("%s waits with onExit instead of Processes.awaitExit", file)
              .isFalse();
        }
      }
    }
  }
}
