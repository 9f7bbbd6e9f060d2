package lockstep.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;

/** One boot of a {@link NodeStorage}, whose executors run only when the test asks. */
final class StorageFixture implements Closeable, WriteAheadLog.Listener, NodeStorage.ReplayVisitor {
  static final NodeStorage.Options OPTIONS = new NodeStorage.Options("test", 1, 32 * 1024);

  final NavigableMap<Long, ByteBuffer> replayed = new TreeMap<>();
  final NavigableMap<Long, ByteBuffer> appended = new TreeMap<>();
  final List<IOException> failures = new ArrayList<>();
  final Queue<Runnable> walTasks = new ArrayDeque<>();
  final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  final NodeStorage storage;
  final WriteAheadLog wal;
  private final Random random;
  long reportedPosition;
  long freeBytes = Long.MAX_VALUE;

  StorageFixture(Disk disk, Random random) throws IOException {
    this(disk, random, OPTIONS);
  }

  StorageFixture(Disk disk, Random random, NodeStorage.Options options) throws IOException {
    this.random = random;
    storage =
        NodeStorage.open(
            disk,
            () -> freeBytes,
            options,
            walTasks::add,
            backgroundTasks::add,
            random,
            this,
            this);
    wal = storage.getWal();
  }

  long appendRecord(int length) {
    byte[] record = new byte[length];
    random.nextBytes(record);
    long position = wal.append(record, length);
    appended.put(position, ByteBuffer.wrap(record));
    return position;
  }

  /** Appends one record per length, and syncs them in one write. */
  void commitRecords(int... lengths) {
    Arrays.stream(lengths).forEach(this::appendRecord);
    wal.requestSync();
    runAllTasks();
  }

  void coverLastWrite() {
    wal.handleTick();
    runAllTasks();
  }

  void runAllTasks() {
    while (!walTasks.isEmpty() || !backgroundTasks.isEmpty()) {
      runNextTask(walTasks);
      runNextTask(backgroundTasks);
    }
  }

  static void runNextTask(Queue<Runnable> tasks) {
    if (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public void visitRecord(long position, byte[] buffer, int offset, int length) {
    replayed.put(position, ByteBuffer.wrap(Arrays.copyOfRange(buffer, offset, offset + length)));
  }

  @Override
  public void discardRecords() {
    replayed.clear();
  }

  @Override
  public void handleSynced(long syncedPosition) {
    reportedPosition = syncedPosition;
  }

  @Override
  public void handleFailure(IOException cause) {
    failures.add(cause);
  }

  @Override
  public void close() throws IOException {
    storage.close();
  }
}
