package lockstep.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short form of the demo, on server and worker processes. */
class DispatchFaultTest {
  @TempDir Path directory;

  @Test
  void everyTaskTakesEffectOnceWhenServerAndWorkerAreKilled() {
    Path workDirectory = directory.resolve("work");
    Path report = directory.resolve("report.html");

    JsonObject result =
        BenchRun.execute(
                "dispatch --rate 100 --scale 0.001 --clients 4 --worker-processes 2 --shards 8"
                    + " --handler-ms 100 --concurrency 32 --warmup-s 0 --duration-s 6"
                    + " --kill-server-at 3 --kill-worker-at 4 --json --prefix <b>/",
                "--work-dir=" + workDirectory,
                "--report=" + report)
            .assertExitCode(0)
            .parseResult();

    assertThat(result.get("audit").getAsString()).isEqualTo("ok");
    assertThat(result.get("audited_task_count").getAsInt()).isEqualTo(600);
    assertThat(result.getAsJsonArray("events")).hasSize(2);
    assertThat(report)
        .content()
        .contains("<svg", "killed server", "&lt;b&gt;")
        .doesNotContain("<b>");
    assertThat(workDirectory).isEmptyDirectory();
  }

  @Test
  void floorBurstSlowServerAndRebuildAreReported() {
    JsonObject result =
        BenchRun.execute(
                "dispatch --rate 100 --scale 0.001 --clients 4 --worker-processes 1 --shards 4"
                    + " --warmup-s 0 --duration-s 3 --floor --target-server counter"
                    + " --burst-at 0 --burst-s 1 --burst-factor 3 --slow-server-at 0"
                    + " --rebuild-server-at 0.5 --json",
                "--work-dir=" + directory)
            .assertExitCode(0)
            .parseResult();

    assertThat(result.get("audited_task_count").getAsInt()).isEqualTo(500);
    assertThat(result.get("floor_p99_ms").getAsDouble()).isPositive();
    assertThat(result.keySet()).contains("p99_ratio_to_floor", "burst_percent_of_rate");
    assertThat(result.get("events").toString())
        .contains("slowed server", "leader of the counter", "erased", "restored the rate");
  }
}
