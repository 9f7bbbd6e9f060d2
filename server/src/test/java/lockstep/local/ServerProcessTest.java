package lockstep.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerProcessTest {
  @ParameterizedTest
  @CsvSource({"-XX:ActiveProcessorCount=1, Using G1", "-XX:+UseParallelGC, Using Parallel"})
  void oneOptionSelectsTheCollector(String option, String expectedLine) throws IOException {
    List<String> command = new ArrayList<>(List.of(JavaExecutable.PATH));
    command.addAll(ServerProcess.readDefaultJvmOptions(List.of(option)));
    command.addAll(List.of(option, "-Xmx256m", "-Xlog:gc*", "-version"));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(output).contains(expectedLine).doesNotContain("MaxNewSize");
  }
}
