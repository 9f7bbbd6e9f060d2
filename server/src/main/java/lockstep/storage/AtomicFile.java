package lockstep.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import lockstep.wire.Codec;
import lockstep.wire.Crc32c;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;

/**
 * A file that holds one value and is replaced atomically: the format version, the file's own
 * identity, the value, and a checksum of all three. Every version keeps the first and last field,
 * which distinguishes a newer format from damage.
 */
record AtomicFile<T>(Disk disk, String name, Codec<T> codec) {
  private static final int MAX_FILE_BYTES = Integer.MAX_VALUE - 8;

  /** A file's value, the identity of the file that it was written to, and its format version. */
  record Content<T>(T value, String identity, int version) {}

  boolean exists() throws IOException {
    return disk.listFiles().contains(name);
  }

  /** Returns once {@code value} is durable. */
  void write(T value) throws IOException {
    String temporaryName = name + FileNames.TEMPORARY_SUFFIX;
    try (Disk.File file = disk.createFile(temporaryName)) {
      WireWriter writer = new WireWriter();
      writer.writeVarInt(DiskFormat.VERSION);
      writer.writeString(disk.getFileIdentity(temporaryName));
      codec.write(writer, value);
      writer.writeFixedLong(Crc32c.computeChecksum(writer.getBuffer(), 0, writer.size()));
      file.write(0, ByteBuffer.wrap(writer.getBuffer(), 0, writer.size()));
      file.sync();
    }
    disk.renameFile(temporaryName, name);
    disk.syncDirectory();
  }

  /** Reads the value, and requires that the file is not a copy. */
  T readOriginal() throws IOException {
    Content<T> content = read();
    FileIdentities.requireOriginal(disk, name, content.identity());
    return content.value();
  }

  Content<T> read() throws IOException {
    byte[] bytes = readBytes();
    int length = bytes.length - Long.BYTES;
    if (length < 1
        || new WireReader(bytes, length, Long.BYTES).readFixedLong()
            != Crc32c.computeChecksum(bytes, 0, length)) {
      throw new DamagedStorageException(name + " fails its checksum");
    }
    try {
      WireReader reader = new WireReader(bytes, 0, length);
      int version = reader.readVarInt();
      DiskFormat.requireSupportedVersion(name, version);
      String identity = reader.readString();
      return new Content<>(codec.read(reader), identity, version);
    } catch (MalformedDataException malformed) {
      throw new DamagedStorageException(name + " is malformed: " + malformed.getMessage());
    }
  }

  byte[] readBytes() throws IOException {
    if (!exists()) {
      throw new DamagedStorageException(name + " is missing");
    }
    try (Disk.File file = disk.openFile(name)) {
      byte[] bytes = new byte[(int) Math.min(file.getSize(), MAX_FILE_BYTES)];
      file.read(0, ByteBuffer.wrap(bytes));
      return bytes;
    }
  }
}
