package lockstep.storage;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The segment files of the topics of all shards in one data directory. Thread-safe. */
public final class SegmentStore {
  /** Reads the manifest of a replica's published snapshot. */
  public interface ManifestReader {
    SegmentManifest readManifest() throws IOException;
  }

  private final Disk disk;
  private final FileNames names;

  /** Each value is also the lock of its shard's files. */
  private final Map<Integer, AtomicReference<@Nullable SegmentFiles>> ownersByShard =
      new ConcurrentHashMap<>();

  public SegmentStore(Disk disk, long incarnation) {
    this.disk = disk;
    names = new FileNames(incarnation);
  }

  /** Returns the files of a new replica, without blocking. Earlier results write nothing more. */
  public SegmentFiles openShard(int shard, ManifestReader manifestReader) {
    AtomicReference<@Nullable SegmentFiles> owner =
        ownersByShard.computeIfAbsent(shard, unused -> new AtomicReference<>());
    return openFiles(disk, names.getTopicPrefix(shard), owner, manifestReader);
  }

  static SegmentFiles openFiles(
      Disk disk,
      String prefix,
      AtomicReference<@Nullable SegmentFiles> owner,
      ManifestReader manifestReader) {
    SegmentFiles files = new SegmentFiles(disk, prefix, owner, manifestReader);
    owner.set(files);
    return files;
  }

  /** Durably deletes the files of {@code shard}. */
  public void deleteShard(int shard) throws IOException {
    openShard(shard, () -> SegmentManifest.EMPTY)
        .deleteUnlistedFiles(new SegmentManifest(Long.MAX_VALUE, List.of()));
  }

  /** Deletes the files of every shard, of which none has a replica. */
  void deleteAllShards() throws IOException {
    List<String> fileNames =
        disk.listFiles().stream().filter(name -> name.startsWith(names.getTopicPrefix())).toList();
    for (String name : fileNames) {
      disk.deleteFile(name);
    }
  }
}
