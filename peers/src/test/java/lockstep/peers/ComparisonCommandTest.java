package lockstep.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparisonCommandTest {
  @ParameterizedTest
  @CsvSource({
    "--rounds 0, --rounds must be",
    "--rows hot-counter --peers nats-synced, none of --peers",
    "--in-flight hot-counter=0, --in-flight must be",
    "--server-cores 0-3, each of 3 servers",
    "--rows channel --nats-server missing, set --nats-server",
    "--rows hub --postgres-bin missing, set --postgres-bin"
  })
  void badUsageIsRefused(String arguments, String message) {
    StringWriter errors = new StringWriter();

    int exitCode =
        ComparisonCommand.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(arguments.split(" "));

    assertThat(exitCode).isEqualTo(2);
    assertThat(errors.toString()).contains(message);
  }
}
