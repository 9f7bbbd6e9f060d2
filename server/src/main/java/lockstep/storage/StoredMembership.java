package lockstep.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What a data directory says about its cluster, read without changing any file.
 *
 * @param descriptor the bytes last passed to {@link NodeStorage#saveDescriptor}
 * @param hasOlderFormat whether a start would make the directory unreadable to the release that
 *     wrote it
 */
public record StoredMembership(byte[] descriptor, boolean hasOlderFormat) {
  /** Returns null if the directory belongs to no cluster, or its metadata is damaged. */
  public static @Nullable StoredMembership read(Disk disk) throws IOException {
    try {
      AtomicFile.Content<NodeMetadata> content =
          new AtomicFile<>(disk, FileNames.METADATA, NodeMetadata.FILE_CODEC).read();
      byte[] descriptor = content.value().descriptor();
      return descriptor == null
          ? null
          : new StoredMembership(descriptor, content.version() < DiskFormat.VERSION);
    } catch (DamagedStorageException damage) {
      return null;
    }
  }
}
