package lockstep.benchmark;

import java.io.IOException;
import java.util.Locale;
import lockstep.local.Processes;

/**
 * Lets a process run for only a share of every 100 ms, as a CPU quota or a busy hypervisor does. It
 * alternates SIGSTOP and SIGCONT, which need no privilege.
 */
final class CpuThrottle {
  private static final double PERIOD_S = 0.1;

  private final Process shell;

  CpuThrottle(long processId, double runningShare) throws IOException {
    // The shell ends with the process, or on a signal, after which the process runs freely.
    String script =
        String.format(
            Locale.ROOT,
            "trap 'kill -CONT %1$d; exit' TERM INT HUP;"
                + " while kill -STOP %1$d; do sleep %2$.4f; kill -CONT %1$d; sleep %3$.4f; done",
            processId,
            PERIOD_S * (1 - runningShare),
            PERIOD_S * runningShare);
    shell = new ProcessBuilder("sh", "-c", script).start();
  }

  /** Returns when the process runs freely. Idempotent. */
  void stop() {
    shell.destroy();
    Processes.awaitExit(shell);
  }
}
