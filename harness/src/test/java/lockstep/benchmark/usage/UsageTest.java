package lockstep.benchmark.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.local.Processes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class UsageTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void processCountsFromFirstSampleAndKeepsCountsAfterExit() throws IOException {
    Process echo = new ProcessBuilder("cat").start();
    UsageMeter meter = new UsageMeter(() -> List.of(echo.toHandle()));
    try {
      echoBytes(echo, 500);
      meter.sample();
      echoBytes(echo, 100);
      meter.sample();
    } finally {
      Processes.killProcess(echo);
    }
    meter.sample();

    // The kernel counts a call when it returns, which may be after its byte has arrived.
    assertThat(meter.getUsage().amounts().get(Resource.WRITE_CALLS)).isBetween(99L, 101L);
    assertThat(meter.getUsage().amounts().get(Resource.READ_CALLS)).isEqualTo(100);
    if (Files.exists(Path.of("/proc/self/schedstat"))) {
      assertThat(meter.getUsage().amounts().get(Resource.CONTEXT_SWITCHES)).isPositive();
    }
  }

  private static void echoBytes(Process echo, int byteCount) throws IOException {
    for (int index = 0; index < byteCount; index++) {
      echo.getOutputStream().write(1);
      echo.getOutputStream().flush();
      assertThat(echo.getInputStream().read()).isEqualTo(1);
    }
  }

  @Test
  void onlyOwnSocketsAreCounted() {
    String line =
        "ESTAB 0 0 127.0.0.1:7800 127.0.0.1:40000 ino:%d sk:1 <-> cubic rto:204 bytes_sent:900"
            + " bytes_acked:901 bytes_received:70 segs_out:12 segs_in:11 data_segs_out:9"
            + " data_segs_in:7";
    Map<Resource, Long> amounts = new EnumMap<>(Resource.class);
    for (long inode : List.of(41L, 42L)) {
      SocketCounters.parseSocket(
          line.formatted(inode),
          Set.of(42L),
          (resource, ownerId, value) -> amounts.merge(resource, value, Long::sum));
    }
    assertThat(amounts)
        .containsOnly(
            entry(Resource.PACKETS_SENT, 12L),
            entry(Resource.DATA_PACKETS_SENT, 9L),
            entry(Resource.PACKETS_RECEIVED, 11L),
            entry(Resource.BYTES_SENT, 900L),
            entry(Resource.BYTES_RECEIVED, 70L));
  }

  @Test
  void stealIsShareOfAllTimeWithoutGuestTime() {
    HostTimes start = HostTimes.parse("cpu  100 0 50 800 0 0 0 10 70 0");
    HostTimes end = HostTimes.parse("cpu  200 0 70 870 0 0 0 20 150 0");
    assertThat(end.computeStealPercent(start)).isEqualTo(5.0);
  }

  @Test
  void machinesAreSummedAndTotalNeedsServers() {
    Usage cpu = new Usage(Map.of(Resource.CPU_US, 1_000_000L));
    RunUsage clientsOnly = new RunUsage(Usage.UNKNOWN, cpu, 2_000_000, 1.5);
    assertThat(clientsOnly.computeFigures(1000)).doesNotContainKey("total_cpu_us_per_operation");
    assertThat(clientsOnly.add(new RunUsage(cpu, cpu, 2_000_000, 0.5)).computeFigures(1000))
        .contains(
            entry("server_cpu_us_per_operation", 1000.0),
            entry("client_busy_cores", 1.0),
            entry("total_cpu_us_per_operation", 3000.0),
            entry("steal_percent", 1.5));
  }
}
