package lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.local.FreeAddresses;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerShutdownTest {
  @Test
  void shutdownReturnsAtItsTimeoutWhileThreadsAreBlocked(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path file =
        Files.write(
            directory.resolve("node.properties"),
            List.of(
                "node-id=0",
                "data-directory=data",
                "listen-address=" + FreeAddresses.reserveAddress()));
    ServerConfiguration configuration = ServerConfiguration.parse(ConfigurationFile.read(file));
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    try (Server server = Server.start(configuration, Throwable::printStackTrace)) {
      server.suspendUntil(resumption);
      // A loop that has not started the blocking task would drop it when it closes.
      while (resumption.getNumberOfDependents() == 0) {
        Thread.sleep(1);
      }
      boolean hasEnded = server.tryShutDown(Duration.ofMillis(100));
      resumption.complete(true);
      assertThat(hasEnded).isFalse();
      assertThat(server.tryShutDown(Duration.ofMinutes(1))).isTrue();
    }
  }
}
