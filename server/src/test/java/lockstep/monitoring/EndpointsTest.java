package lockstep.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.metrics.LatencyHistogram;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EndpointsTest {
  private record StalledNode(Duration getSyncStall) implements MonitoredNode {
    @Override
    public CompletableFuture<Optional<NodeStatus>> collectStatus() {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public LatencyHistogram.Counts getWalLatencies() {
      return new LatencyHistogram().getCounts();
    }
  }

  @ParameterizedTest
  @CsvSource({"29, 200, ok", "30, 503, the disk has completed no sync for 30 s"})
  void livenessFailsAfterALongStallOfTheDisk(
      int stallSeconds, int expectedCode, String expectedText) {
    Endpoints endpoints =
        new Endpoints(new StalledNode(Duration.ofSeconds(stallSeconds)), null, null, Runnable::run);

    Endpoints.Response response = endpoints.handleGet("/livez").join();

    assertThat(response.status().code()).isEqualTo(expectedCode);
    assertThat(new String(response.body(), UTF_8)).isEqualToIgnoringNewLines(expectedText);
  }
}
