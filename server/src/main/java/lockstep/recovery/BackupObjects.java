package lockstep.recovery;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import lockstep.client.SnapshotSource;
import lockstep.client.core.PageRequest;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ScanPage;
import lockstep.protocol.ShardMap;
import lockstep.protocol.StoredObject;
import lockstep.shard.object.ObjectTable;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The atoms and refs of a backup, for {@code open-backup}. They are copied to a temporary file, one
 * shard at a time, as small pages of a scan. Only the index of those stays in memory.
 */
public final class BackupObjects implements SnapshotSource {
  /** The service that the client loads. */
  public static final class Opener implements BackupOpener {
    @Override
    public SnapshotSource openBackup(Path path) throws IOException {
      return open(path);
    }
  }

  /** A read of one object decodes its whole page. */
  private static final int PAGE_BYTES = 8 << 10;

  private static final Codec<ScanPage> PAGE_CODEC = Codec.of(ScanPage.class);

  private record Extent(long offset, int length) {}

  private final RandomAccessFile pageFile;

  /** By shard, and then by the end of the page. */
  private final List<NavigableMap<ScanCursor, Extent>> indexes = new ArrayList<>();

  private BackupObjects() throws IOException {
    Path path = Files.createTempFile("lockstep-backup-", ".pages");
    try {
      // An interrupt of one reader would close a FileChannel for all.
      pageFile = new RandomAccessFile(path.toFile(), "rw");
    } finally {
      if (!path.toFile().delete()) {
        path.toFile().deleteOnExit();
      }
    }
  }

  private static BackupObjects open(Path path) throws IOException {
    BackupObjects objects = new BackupObjects();
    try (BackupFile backup = BackupFile.verify(path)) {
      for (int shard = 0; shard < backup.shardCount(); shard++) {
        objects.addShard(backup.readResolvedState(shard).objects);
      }
      return objects;
    } catch (IOException | RuntimeException | Error failure) {
      objects.close();
      throw failure;
    }
  }

  private void addShard(ObjectTable table) throws IOException {
    NavigableMap<ScanCursor, Extent> index = new TreeMap<>();
    List<ScanPage.Entry> entries = new ArrayList<>();
    int byteCount = 0;
    for (ScanCursor cursor = ScanCursor.START; !cursor.equals(ScanCursor.END); ) {
      ScanPage page = table.readPage(createScan(cursor), ScanCursor.END, Set.of());
      for (ScanPage.Entry entry : page.entries()) {
        entries.add(entry);
        byteCount += entry.countBytes();
        if (byteCount >= PAGE_BYTES) {
          writePage(new ScanPage(entries, ScanCursor.of(entry.name())), index);
          entries.clear();
          byteCount = 0;
        }
      }
      cursor = page.end();
    }
    writePage(new ScanPage(entries, ScanCursor.END), index);
    indexes.add(index);
  }

  private static ClientMessage.Scan createScan(ScanCursor cursor) {
    return new ClientMessage.Scan(
        0,
        0,
        CommitReceipt.NONE,
        0,
        0,
        false,
        new byte[0],
        cursor,
        true,
        ClientMessage.Query.NO_CUT);
  }

  private void writePage(ScanPage page, Map<ScanCursor, Extent> index) throws IOException {
    byte[] bytes = PAGE_CODEC.encode(page);
    index.put(page.end(), new Extent(pageFile.getFilePointer(), bytes.length));
    pageFile.write(bytes);
  }

  private ScanPage readPage(Map.@Nullable Entry<ScanCursor, Extent> indexEntry) {
    Extent extent = requireNonNull(indexEntry).getValue();
    byte[] bytes = new byte[extent.length()];
    try {
      synchronized (pageFile) {
        pageFile.seek(extent.offset());
        pageFile.readFully(bytes);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot read the temporary copy of a backup", failure);
    }
    return PAGE_CODEC.decode(bytes);
  }

  @Override
  public int getShardCount() {
    return indexes.size();
  }

  @Override
  public int getPoolCount() {
    return 0;
  }

  @Override
  public @Nullable StoredObject findObject(ObjectName name, String subject) {
    int home = new ShardMap(indexes.size()).getOwner(name);
    return readPage(indexes.get(home).ceilingEntry(ScanCursor.of(name))).entries().stream()
        .filter(entry -> entry.name().equals(name))
        .map(entry -> new StoredObject(entry.kind(), entry.value(), null, null))
        .findFirst()
        .orElse(null);
  }

  /** The cursor of {@code request} is the start, or the end of a page. */
  @Override
  public Supplier<ScanPage> requestPage(PageRequest request, String subject) {
    return () -> {
      ScanPage page = readPage(indexes.get(request.shard()).higherEntry(request.cursor()));
      return new ScanPage(
          page.entries().stream()
              .filter(entry -> entry.name().hasPrefix(request.prefix()))
              .toList(),
          page.end());
    };
  }

  @Override
  public boolean isExpired() {
    return false;
  }

  @Override
  public void close() {
    try {
      synchronized (pageFile) {
        pageFile.close();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
