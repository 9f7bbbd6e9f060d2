package lockstep.sandbox.guard;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Locale;
import lockstep.protocol.FailureKind;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The checks that {@link Instrumenter} inserts at steps, handlers and array allocations. */
public final class Guard {
  /** Bounds one array or string, which is allocated at once and cannot be stopped by a step. */
  public static final int MAX_OBJECT_BYTES = 64 << 20;

  static final int REFERENCE_BYTES = 4;

  /** Spares the nodes of persistent collections the lookup of the meter. */
  private static final int MIN_COUNTED_BYTES = 1024;

  /** The threads are apart from their meters so that other threads read no written cache line. */
  @SuppressWarnings("ArrayRecordComponent")
  private record CountedMeters(Thread[] threads, Meter[] meters) {}

  /**
   * Null unless some run is long. Such a run finds its meter faster here than in a thread-local.
   */
  private static volatile @Nullable CountedMeters longRuns;

  /**
   * All runs count their steps while this refers to null, so a step usually costs two loads and a
   * branch. The watchdog clears it while a run is long, and otherwise replaces it. The garbage
   * collector clears it too, so a run that fills the heap checks itself even if the watchdog gets
   * no core.
   */
  private static volatile WeakReference<Object> countingSwitch = new WeakReference<>(null);

  private Guard() {}

  static void setLongRuns(Meter[] meters) {
    if (meters.length > 0) {
      Thread[] threads = Arrays.stream(meters).map(Meter::getThread).toArray(Thread[]::new);
      longRuns = new CountedMeters(threads, meters);
      countingSwitch.clear();
    } else if (countingSwitch.refersTo(null)) {
      longRuns = null;
      countingSwitch = new WeakReference<>(new Object());
    }
  }

  /** Marks a loop iteration or a call of shipped code, at which a run can be aborted. */
  public static void step() {
    if (countingSwitch.get() == null) {
      countStep();
    }
  }

  /**
   * Marks a call of Clojure's own code. These are most steps, so they count only while some run is
   * long: any run that allocates much also passes {@link #step}.
   */
  public static void stepIfLong() {
    if (longRuns != null) {
      countStep();
    }
  }

  private static void countStep() {
    CountedMeters counted = longRuns;
    Thread current = Thread.currentThread();
    for (int index = 0; counted != null && index < counted.threads.length; index++) {
      if (counted.threads[index] == current) {
        counted.meters[index].countStep();
        return;
      }
    }
    Meter.getCurrent().countStep();
  }

  /** Runs first in each {@code catch} and {@code finally} of shipped code; an abort skips them. */
  public static void checkCaught(Throwable caught) {
    if (caught instanceof VirtualMachineError || caught instanceof LinkageError) {
      throw (Error) caught;
    } else if (caught instanceof MalformedDataException refusal) {
      // The caller's classes cannot represent a stored value.
      throw refusal;
    }
    SandboxError violation = Meter.getCurrent().getViolation();
    if (violation != null) {
      throw violation;
    }
  }

  public static void checkArrayLength(int length, int elementBytes) {
    long bytes = (long) length * elementBytes;
    checkObjectSize(bytes);
    countAllocation(bytes);
  }

  /** Precedes the allocation of at least {@code bytes} for an array or a string. */
  static void countAllocation(long bytes) {
    countArrays(1, bytes);
  }

  static void countArrays(long arrayCount, long bytesPerArray) {
    if (arrayCount * bytesPerArray >= MIN_COUNTED_BYTES) {
      Meter.getCurrent().countArrays(arrayCount, bytesPerArray);
    }
  }

  static void checkStringLength(long length) {
    checkObjectSize(length * Character.BYTES);
  }

  static void checkObjectSize(long bytes) {
    if (bytes > MAX_OBJECT_BYTES) {
      throw exceedLimit("An array or string", bytes, MAX_OBJECT_BYTES, "bytes");
    }
  }

  static SandboxError exceedLimit(String subject, long size, long limit, String unit) {
    return exceedLimit(
        String.format(
            Locale.ROOT,
            "%s of %,d %s is refused because the limit is %,d. Use a smaller one, or compute"
                + " it in the client.",
            subject,
            size,
            unit,
            limit));
  }

  /** As {@link #refuse}, for a run that has exceeded a limit. */
  public static SandboxError exceedLimit(String message) {
    return Meter.getCurrent().recordViolation(FailureKind.LIMIT_EXCEEDED, message);
  }

  /** Returns an error for the caller to throw, which fails the current run. */
  public static SandboxError refuse(String message) {
    return Meter.getCurrent().recordViolation(FailureKind.FUNCTION_REJECTED, message);
  }
}
