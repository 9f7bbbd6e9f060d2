package lockstep.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs the operating system's utilities. */
public final class SystemCommands {
  private SystemCommands() {}

  /** Sends {@code signal} with the shell's built-in, because minimal systems have no executable. */
  public static void sendSignal(String signal, long processId)
      throws IOException, InterruptedException {
    run("sh", "-c", "kill -" + signal + " " + processId);
  }

  /** Waits for {@code command}, and throws with its error output if it fails. */
  public static void run(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + errors.strip());
    }
  }
}
