package lockstep.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import lockstep.local.FileTrees;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.server.Setting;

/**
 * A cluster for tests: by default three production servers with eight shards, inside this JVM, on
 * free loopback ports and in a temporary directory. Closing it deletes the directory, and throws if
 * a server has failed.
 */
public final class TestCluster extends LocalCluster {
  private static final int DEFAULT_SHARD_COUNT = 8;

  private final Path directory;

  private TestCluster(Path directory, LocalClusterOptions options) throws IOException {
    super(options);
    this.directory = directory;
  }

  /** Returns once every shard has a leader. */
  public static TestCluster start() throws IOException {
    return start(options -> {});
  }

  /** Like {@link #start()}, after {@code customizer} has changed the options. */
  public static TestCluster start(Consumer<LocalClusterOptions> customizer) throws IOException {
    Path directory = Files.createTempDirectory("lockstep-test-");
    try {
      LocalClusterOptions options =
          new LocalClusterOptions(directory)
              .setInProcess(true)
              .setShardCount(DEFAULT_SHARD_COUNT)
              .setProperty(Setting.EVENT_LOOP_COUNT.getKey(), "2")
              .setProperty(Setting.WAL_SEGMENT_SIZE.getKey(), "4MiB")
              .setProperty(Setting.MIN_WAL_SIZE.getKey(), "32MiB");
      customizer.accept(options);
      TestCluster cluster = new TestCluster(directory, options);
      cluster.startServers();
      return cluster;
    } catch (IOException | RuntimeException failure) {
      FileTrees.deleteRecursively(directory);
      throw failure;
    }
  }

  @Override
  protected void handleClosed() throws IOException {
    try {
      for (int nodeId = 0; nodeId < getNodeCount(); nodeId++) {
        requireNoFailure(nodeId);
      }
    } finally {
      FileTrees.deleteRecursively(directory);
    }
  }
}
