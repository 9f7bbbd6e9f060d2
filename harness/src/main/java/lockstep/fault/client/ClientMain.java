package lockstep.fault.client;

import java.io.DataInputStream;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.LongStream;
import lockstep.client.ClientOptions;
import lockstep.client.LockstepClient;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;

/**
 * A client process of a fault scenario. Its argument is its history file. It runs the {@link
 * ClientCommand}s on its standard input and exits when that ends, so it never outlives its parent.
 */
public final class ClientMain {
  private static final int MAX_BATCH_IN_FLIGHT = 4096;

  private record RunningClient(RecordingClient client, Driver driver) {}

  private final OutputStream history;
  private final Map<Integer, RunningClient> clients = new HashMap<>();

  private ClientMain(OutputStream history) {
    this.history = history;
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          // The watch checker decides whether a scenario allows a skip.
          if (!(failure instanceof LockstepException error
              && error.getType() == ErrorType.WATCH_SKIPPED)) {
            haltProcess(failure);
          }
        });
    ClientMain main = new ClientMain(new FileOutputStream(arguments[0], true));
    // Loads the Clojure API while the parent does other work.
    MethodHandles.lookup().ensureInitialized(RecordingClient.class);
    DataInputStream input = new DataInputStream(System.in);
    var unused =
        ProcessHandle.current()
            .parent()
            .orElseThrow()
            .onExit()
            .thenRun(() -> Runtime.getRuntime().halt(1));
    for (ClientCommand command; (command = RecordStream.COMMANDS.readRecord(input)) != null; ) {
      System.out.println(main.runCommand(command));
    }
    Runtime.getRuntime().halt(0);
  }

  /** Prints {@code failure} and never returns. */
  static Void haltProcess(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
    throw new IllegalStateException(failure);
  }

  private int runCommand(ClientCommand command) throws InterruptedException {
    if (command instanceof ClientCommand.Start start) {
      ClientOptions options =
          ClientOptions.DEFAULTS.withTimeout(Duration.ofMillis(start.timeoutMillis()));
      RecordingClient client =
          new RecordingClient(
              start.clientId(), LockstepClient.connect(start.servers(), options), history);
      clients.put(
          start.clientId(), new RunningClient(client, startDriver(client, start.activity())));
      return 0;
    }
    ClientCommand.Control control = (ClientCommand.Control) command;
    RunningClient running = Objects.requireNonNull(clients.get(control.clientId()));
    switch (control.action()) {
      case AWAIT_HELD -> running.driver().awaitHeld();
      case RELEASE -> running.driver().release();
      case STOP -> running.driver().stop();
      case AUDIT -> {
        return running.driver().runAudit();
      }
      case FINISH -> {
        running.driver().stop();
        clients.remove(control.clientId());
        return running.client().finishOperations();
      }
    }
    return 0;
  }

  private static Driver startDriver(RecordingClient client, Activity activity) {
    if (activity instanceof Activity.Load load) {
      return new LoadDriver(client, load);
    } else if (activity instanceof Activity.Work work) {
      return new WorkDriver(client, work);
    } else if (activity instanceof Activity.RunWorkQueue) {
      return new WorkQueueDriver(client);
    } else if (activity instanceof Activity.Watch watch) {
      return new WatchDriver(client, watch.keys());
    } else if (activity instanceof Activity.Lifecycle lifecycle) {
      return new LifecycleDriver(client, lifecycle);
    } else if (activity instanceof Activity.CreateAll create) {
      runBatch(create.keys().streamKeys(), client::createKey);
    } else if (activity instanceof Activity.ReadAll read) {
      runBatch(read.keys().streamKeys(), client::readKey);
    } else {
      Activity.PutAll put = (Activity.PutAll) activity;
      runBatch(
          LongStream.range(0, put.taskCount()),
          index -> client.putTask(put.channel(), PutOptions.DEFAULTS));
    }
    return Driver.NONE;
  }

  private static void runBatch(LongStream arguments, Function<Long, CompletableFuture<?>> request) {
    Semaphore permits = new Semaphore(MAX_BATCH_IN_FLIGHT);
    arguments.forEach(
        argument -> {
          permits.acquireUninterruptibly();
          var unused =
              request
                  .apply(argument)
                  .thenRun(permits::release)
                  .exceptionally(ClientMain::haltProcess);
        });
    permits.acquireUninterruptibly(MAX_BATCH_IN_FLIGHT);
  }
}
