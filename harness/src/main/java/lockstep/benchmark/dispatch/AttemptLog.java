package lockstep.benchmark.dispatch;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;

/**
 * One worker process's {@link DeliveryAttempt}s, in a sparse memory-mapped file. Thread-safe.
 *
 * <p>The records outlive a killed process, and the parent process reads the counts while the worker
 * runs. Each step sets its flag after its fields, so a kill never leaves a partial step.
 */
public final class AttemptLog {
  private static final VarHandle INTS =
      MethodHandles.byteBufferViewVarHandle(int[].class, LITTLE_ENDIAN);

  private static final int RECORD_BYTES = 36;
  private static final int SEGMENT_RECORD_COUNT = 1 << 20;
  private static final int SEGMENT_BYTES = SEGMENT_RECORD_COUNT * RECORD_BYTES;

  private static final int HEADER_BYTES = 4096;
  private static final int ATTEMPT_COUNT_OFFSET = 0;
  private static final int ACKNOWLEDGED_COUNT_OFFSET = 128;
  private static final int REFUSED_COUNT_OFFSET = 256;

  private static final int FLAGS_OFFSET = 0;
  private static final int TASK_ID_OFFSET = 4;
  private static final int START_OFFSET = 8;
  private static final int DRIVER_VERSION_OFFSET = 16;

  /** Each of these fields holds the microseconds from the start to the end of a step. */
  private static final int SLEEP_END_OFFSET = 20;

  private static final int READ_END_OFFSET = 24;
  private static final int ACKNOWLEDGEMENT_OFFSET = 28;
  private static final int COUNTER_SWAP_END_OFFSET = 32;

  private static final int STARTED = 1;
  private static final int ACKNOWLEDGED = 1 << 1;
  private static final int BOOKED_DRIVER = 1 << 2;
  private static final int COUNTER_SWAP_SENT = 1 << 3;
  private static final int COUNTER_SWAP_ACKNOWLEDGED = 1 << 4;
  private static final int REFUSED = 1 << 5;

  private final ByteBuffer header;
  private final ByteBuffer[] segments;

  /** Creates or opens {@code file}, with room for at least {@code capacity} attempts. */
  public AttemptLog(Path file, long capacity) throws IOException {
    segments = new ByteBuffer[(int) (capacity / SEGMENT_RECORD_COUNT) + 1];
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      header = channel.map(FileChannel.MapMode.READ_WRITE, 0, HEADER_BYTES);
      for (int index = 0; index < segments.length; index++) {
        long position = HEADER_BYTES + (long) index * SEGMENT_BYTES;
        segments[index] =
            channel
                .map(FileChannel.MapMode.READ_WRITE, position, SEGMENT_BYTES)
                .order(LITTLE_ENDIAN);
      }
    }
  }

  /** Records that a handler has received a task, and returns the index of the attempt. */
  public int recordStart(int taskId, long epochMicros) {
    int attempt = (int) INTS.getAndAdd(header, ATTEMPT_COUNT_OFFSET, 1);
    if (attempt >= getCapacity()) {
      throw new IllegalStateException("the attempt log is full at " + getCapacity() + " attempts");
    }
    getSegment(attempt)
        .putInt(getOffset(attempt) + TASK_ID_OFFSET, taskId)
        .putLong(getOffset(attempt) + START_OFFSET, epochMicros);
    addFlags(attempt, STARTED);
    return attempt;
  }

  public void recordSleepEnd(int attempt, long epochMicros) {
    recordStepEnd(attempt, SLEEP_END_OFFSET, epochMicros);
  }

  public void recordReadEnd(int attempt, long epochMicros) {
    recordStepEnd(attempt, READ_END_OFFSET, epochMicros);
  }

  private void recordStepEnd(int attempt, int fieldOffset, long epochMicros) {
    ByteBuffer segment = getSegment(attempt);
    long elapsedMicros = epochMicros - segment.getLong(getOffset(attempt) + START_OFFSET);
    segment.putInt(
        getOffset(attempt) + fieldOffset, (int) Math.min(elapsedMicros, Integer.MAX_VALUE));
  }

  public void recordAcknowledgement(
      int attempt, long epochMicros, int driverVersion, boolean hasBookedDriver) {
    recordStepEnd(attempt, ACKNOWLEDGEMENT_OFFSET, epochMicros);
    getSegment(attempt).putInt(getOffset(attempt) + DRIVER_VERSION_OFFSET, driverVersion);
    addFlags(attempt, hasBookedDriver ? ACKNOWLEDGED | BOOKED_DRIVER : ACKNOWLEDGED);
    INTS.getAndAdd(header, ACKNOWLEDGED_COUNT_OFFSET, 1);
  }

  public void recordRefusal(int attempt) {
    addFlags(attempt, REFUSED);
    INTS.getAndAdd(header, REFUSED_COUNT_OFFSET, 1);
  }

  public void recordCounterSwapSent(int attempt) {
    addFlags(attempt, COUNTER_SWAP_SENT);
  }

  public void recordCounterSwapAcknowledged(int attempt, long epochMicros) {
    recordStepEnd(attempt, COUNTER_SWAP_END_OFFSET, epochMicros);
    addFlags(attempt, COUNTER_SWAP_ACKNOWLEDGED);
  }

  private void addFlags(int attempt, int flags) {
    INTS.getAndBitwiseOr(getSegment(attempt), getOffset(attempt) + FLAGS_OFFSET, flags);
  }

  public long getAttemptCount() {
    return Math.min((int) INTS.getVolatile(header, ATTEMPT_COUNT_OFFSET), getCapacity());
  }

  public long getUnrefusedCount() {
    return getAttemptCount() - (int) INTS.getVolatile(header, REFUSED_COUNT_OFFSET);
  }

  public long getAcknowledgedCount() {
    return (int) INTS.getVolatile(header, ACKNOWLEDGED_COUNT_OFFSET);
  }

  private long getCapacity() {
    return (long) segments.length * SEGMENT_RECORD_COUNT;
  }

  private ByteBuffer getSegment(int attempt) {
    return segments[attempt / SEGMENT_RECORD_COUNT];
  }

  private static int getOffset(int attempt) {
    return attempt % SEGMENT_RECORD_COUNT * RECORD_BYTES;
  }

  /** Appends the records to {@code output}, once the worker has exited. */
  public void writeTo(OutputStream output) throws IOException {
    long remainingBytes = getAttemptCount() * RECORD_BYTES;
    for (int index = 0; remainingBytes > 0; index++) {
      byte[] bytes = new byte[(int) Math.min(remainingBytes, SEGMENT_BYTES)];
      segments[index].get(0, bytes);
      output.write(bytes);
      remainingBytes -= bytes.length;
    }
  }

  /** Reads a file of the records that {@link #writeTo} wrote for any number of logs. */
  public static void readAttempts(Path file, Consumer<DeliveryAttempt> consumer)
      throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = new byte[RECORD_BYTES << 12];
      ByteBuffer buffer = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
      int length;
      while ((length = input.readNBytes(bytes, 0, bytes.length)) > 0) {
        for (int offset = 0; offset < length; offset += RECORD_BYTES) {
          int flags = buffer.getInt(offset + FLAGS_OFFSET);
          if ((flags & STARTED) != 0) {
            consumer.accept(decodeAttempt(buffer, offset, flags));
          }
        }
      }
    }
  }

  private static DeliveryAttempt decodeAttempt(ByteBuffer buffer, int offset, int flags) {
    int sleepMicros = buffer.getInt(offset + SLEEP_END_OFFSET);
    int totalMicros = buffer.getInt(offset + ACKNOWLEDGEMENT_OFFSET);
    return new DeliveryAttempt(
        buffer.getInt(offset + TASK_ID_OFFSET),
        buffer.getLong(offset + START_OFFSET),
        (flags & ACKNOWLEDGED) != 0,
        new DeliveryAttempt.Durations(
            totalMicros,
            sleepMicros,
            buffer.getInt(offset + READ_END_OFFSET) - sleepMicros,
            buffer.getInt(offset + COUNTER_SWAP_END_OFFSET) - totalMicros),
        buffer.getInt(offset + DRIVER_VERSION_OFFSET),
        (flags & BOOKED_DRIVER) != 0,
        (flags & COUNTER_SWAP_SENT) != 0,
        (flags & COUNTER_SWAP_ACKNOWLEDGED) != 0,
        (flags & REFUSED) != 0);
  }
}
