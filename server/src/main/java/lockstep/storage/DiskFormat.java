package lockstep.storage;

import java.io.IOException;
import lockstep.wire.FormatVersion;

/** What the formats of all files share. */
final class DiskFormat {
  /** The layout of files is that of the oldest version, so that a server can be rolled back. */
  static final int VERSION = FormatVersion.SUPPORTED.oldest();

  private DiskFormat() {}

  /** Refuses an unreadable format. Call it only for a {@code version} whose checksum is valid. */
  static void requireSupportedVersion(String name, int version) throws IOException {
    if (!FormatVersion.isReadable(version)) {
      throw new IOException(FormatVersion.describeUnreadable(name, version));
    }
  }
}
