package lockstep.storage;

import java.io.IOException;

/** What the formats of all files share. */
final class DiskFormat {
  static final int VERSION = 1;

  private DiskFormat() {}

  /** Refuses another format. Call it only for a {@code version} whose checksum is valid. */
  static void requireSupportedVersion(String name, int version) throws IOException {
    if (version != VERSION) {
      throw new IOException(
          name
              + " has format version "
              + version
              + ", and this release reads version "
              + VERSION
              + ": run the release that wrote the data directory, or a later one");
    }
  }
}
