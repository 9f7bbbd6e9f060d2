package lockstep.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import lockstep.server.ConfigurationFile;
import lockstep.server.Server;
import lockstep.server.ServerConfiguration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server in this JVM. */
final class EmbeddedServer implements ServerInstance {
  private static final Logger LOGGER = LoggerFactory.getLogger(EmbeddedServer.class);

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final Server server;
  private CompletableFuture<Boolean> resumption = CompletableFuture.completedFuture(true);
  private volatile boolean isKilled;

  @SuppressWarnings("FutureReturnValueIgnored") // stopAfterFailure logs its own errors.
  EmbeddedServer(Path configurationFile) throws IOException {
    ServerConfiguration configuration =
        ServerConfiguration.parse(ConfigurationFile.read(configurationFile));
    server = Server.start(configuration, failure::complete);
    failure.thenAcceptAsync(this::stopAfterFailure);
  }

  private void stopAfterFailure(Throwable cause) {
    LOGGER.error("The server stops after a failure", cause);
    try {
      kill();
    } catch (IOException stopFailure) {
      LOGGER.error("The server did not stop", stopFailure);
    }
  }

  @Override
  public long getProcessId() {
    return ProcessHandle.current().pid();
  }

  @Override
  public boolean isRunning() {
    return !isKilled;
  }

  @Override
  public @Nullable String describeFailure() {
    return failure.isDone() ? "failed with " + failure.join() : null;
  }

  @Override
  public synchronized void freeze() {
    if (resumption.isDone()) {
      resumption = new CompletableFuture<>();
      server.suspendUntil(resumption);
    }
  }

  @Override
  public synchronized void resume() {
    resumption.complete(true);
  }

  @Override
  public synchronized void terminate() throws IOException {
    resume();
    server.handOverShards();
    kill();
  }

  @Override
  public synchronized void kill() throws IOException {
    resume();
    server.close();
    isKilled = true;
  }
}
