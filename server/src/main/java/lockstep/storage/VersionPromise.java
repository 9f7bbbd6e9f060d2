package lockstep.storage;

import java.io.IOException;
import lockstep.wire.Codec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's durable promise that no release without a certain version will use its data directory.
 * It outlives incarnations. Only one thread writes it.
 */
public final class VersionPromise {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionPromise.class);

  record Stored(int version) {}

  private final AtomicFile<Stored> file;
  private volatile int version = DiskFormat.VERSION;

  /**
   * Reads the promise, and changes no file.
   *
   * @throws IOException if it excludes a release that supports at most {@code newestVersion}
   */
  public VersionPromise(Disk disk, int newestVersion) throws IOException {
    file = new AtomicFile<>(disk, FileNames.VERSION_PROMISE, Codec.of(Stored.class));
    if (file.exists()) {
      try {
        version = Math.max(version, file.read().value().version());
      } catch (DamagedStorageException damage) {
        // As on an empty disk, the cluster's version then restores the promise or stops the node.
        LOGGER.warn("Ignoring a damaged file: {}", damage.getMessage());
      }
    }
    if (version > newestVersion) {
      throw new IOException(
          "`lockstep upgrade finalize` has raised the data directory to version %d, and this release supports at most version %d: start the later release again"
              .formatted(version, newestVersion));
    }
  }

  public int getVersion() {
    return version;
  }

  /** Returns once a promise of at least {@code minVersion} is durable. */
  public void raiseVersion(int minVersion) throws IOException {
    if (minVersion > version) {
      file.write(new Stored(minVersion));
      version = minVersion;
    }
  }
}
