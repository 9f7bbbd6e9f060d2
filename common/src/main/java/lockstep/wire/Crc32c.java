package lockstep.wire;

import java.util.zip.CRC32C;

/** The checksum of files and log commands. It is part of the disk format. */
public final class Crc32c {
  private Crc32c() {}

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
