package lockstep.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoundTripTest {
  private static final double ROUND_TRIP_MS = 20;

  /** The histograms round a duration by up to 1%. */
  private static final double MIN_TWO_ROUND_TRIPS_MS = 2 * ROUND_TRIP_MS * 0.99;

  /** A write needs a round trip from its client to the leader, and one to a follower. */
  @Test
  void delaysClientsAndPeersAndReportsPhasesAndThreads(@TempDir Path directory) {
    BenchRun run =
        BenchRun.execute(
                "dispatch --rate 50 --scale 0.0002 --clients 4 --worker-processes 1 --shards 2"
                    + " --warmup-s 0 --duration-s 3 --json --round-trip-ms "
                    + ROUND_TRIP_MS,
                "--work-dir=" + directory)
            .assertExitCode(0);
    JsonObject result = run.parseResult();

    Map<String, Double> medians = new HashMap<>();
    for (JsonElement element : result.getAsJsonArray("phases")) {
      JsonObject phase = element.getAsJsonObject();
      medians.put(phase.get("phase").getAsString(), phase.get("p50_ms").getAsDouble());
    }
    assertThat(medians.get("read")).isGreaterThan(ROUND_TRIP_MS * 0.99);
    for (String phase : new String[] {"put", "queue", "transaction", "counter swap"}) {
      assertThat(medians.get(phase)).as(phase).isGreaterThan(MIN_TWO_ROUND_TRIPS_MS);
    }
    assertThat(medians.get("total")).isEqualTo(result.get("p50_ms").getAsDouble());
    assertThat(run.log()).contains("mean ms in slowest 1%");
    if (Files.exists(Path.of("/proc/self/schedstat"))) {
      // ThreadRecord classifies kernel time by these names.
      assertThat(result.get("threads").toString())
          .contains("node-2-worker", "node-2-control", "proxy-loop");
    }
  }
}
