package lockstep.simulation.environment;

import lockstep.wire.Crc32c;

/** Hashes frames, entries and snapshots. */
public final class Checksums {
  private Checksums() {}

  /** Returns the length and the CRC-32C of the first {@code length} bytes of {@code bytes}. */
  public static long computeChecksum(byte[] bytes, int length) {

    return (long) length << Integer.SIZE
        | Integer.toUnsignedLong(Crc32c.computeChecksum(bytes, 0, length));
  }
}
