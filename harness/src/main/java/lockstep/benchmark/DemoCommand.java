package lockstep.benchmark;

import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code bin/lockstep demo}: a run of {@code bench dispatch} that fits this machine. */
@Command(
    name = "demo",
    description = "Run the dispatch job on 3 servers, kill a server and a worker, and audit it.")
public final class DemoCommand implements Callable<Integer> {
  private static final int MAX_USED_CORE_COUNT = 32;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  CommandSpec spec;

  @Override
  public Integer call() {
    int coreCount = Math.min(MAX_USED_CORE_COUNT, Runtime.getRuntime().availableProcessors());
    List<String> arguments =
        List.of(
            "--rate=" + 100 * coreCount,
            "--scale=" + coreCount * 3 / 1000.0,
            "--clients=8",
            "--worker-processes=2",
            "--concurrency=64",
            "--warmup-s=15",
            "--duration-s=20",
            "--kill-server-at=11",
            "--kill-worker-at=15");
    CommandLine demo = spec.commandLine();
    demo.getErr().println("running: bin/lockstep bench dispatch " + String.join(" ", arguments));
    return new CommandLine(new DispatchCommand())
        .setOut(demo.getOut())
        .setErr(demo.getErr())
        .execute(arguments.toArray(String[]::new));
  }
}
