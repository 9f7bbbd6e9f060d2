package lockstep.simulation.environment;

import java.util.zip.CRC32C;

/** Hashes frames, entries and snapshots. */
public final class Checksums {
  private Checksums() {}

  /** Returns the length and the CRC-32C of the first {@code length} bytes of {@code bytes}. */
  public static long computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (long) length << Integer.SIZE | checksum.getValue();
  }
}
