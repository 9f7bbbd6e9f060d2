package lockstep.recovery;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import lockstep.cluster.ClusterDescriptor;
import lockstep.storage.BackupArchive;

/**
 * Writes a {@link BackupFile} under a temporary name, which only its owner can read. Every failure
 * is an {@link UncheckedIOException}, so that no caller takes it for a server's and retries.
 */
final class BackupWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;

  private interface Write {
    void run() throws IOException;
  }

  private final Path target;
  private final Path temporary;
  private final FileChannel channel;
  private final BackupArchive archive;

  BackupWriter(Path target) {
    this.target = target.toAbsolutePath();
    try {
      if (Files.exists(target) && !Files.isRegularFile(target)) {
        throw new IOException("it is not a regular file");
      }
      temporary =
          Files.createTempFile(this.target.getParent(), target.getFileName() + ".", ".partial");
      temporary.toFile().deleteOnExit();
      channel = FileChannel.open(temporary, StandardOpenOption.WRITE);
    } catch (IOException failure) {
      throw describeFailure(target, failure);
    }
    archive =
        new BackupArchive(
            new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
  }

  void writeManifest(ClusterDescriptor descriptor, Instant time, boolean isAtTopicBudget) {
    runWrite(
        () ->
            archive.writeManifest(
                descriptor.clusterId(), descriptor.shardCount(), time.toString(), isAtTopicBudget));
  }

  void startShard(int shard) {
    runWrite(() -> archive.startShard(shard));
  }

  void writeData(byte[] data) {
    runWrite(() -> archive.write(data));
  }

  /** Makes the file durable, and gives it its final name. */
  void publish() {
    runWrite(
        () -> {
          archive.finish();
          archive.flush();
          channel.force(true);
          Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
          try (FileChannel directory =
              FileChannel.open(target.getParent(), StandardOpenOption.READ)) {
            directory.force(true);
          }
        });
  }

  /** Deletes the file, unless it is published. */
  @Override
  public void close() {
    runWrite(
        () -> {
          Files.deleteIfExists(temporary);
          archive.close();
        });
  }

  private void runWrite(Write write) {
    try {
      write.run();
    } catch (IOException failure) {
      throw describeFailure(target, failure);
    }
  }

  private static UncheckedIOException describeFailure(Path target, IOException failure) {
    return new UncheckedIOException(
        "cannot write "
            + target
            + " ("
            + failure
            + "): choose a file in a writable directory with enough space",
        failure);
  }
}
