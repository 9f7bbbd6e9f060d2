package lockstep.sandbox.guard;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * The resource account of one thread. A run's steps are counted only while {@link Guard} is
 * counting, and its CPU time only after {@link Watchdog} has seen it, which a typical call never
 * lets happen. The run also checks its own allocation, because it can fill the heap between two
 * samples.
 */
public final class Meter {
  private static final ThreadLocal<Meter> CURRENT = ThreadLocal.withInitial(Meter::register);

  /** Lets large values pass, while an endless loop on a small one blocks its thread briefly. */
  private static final double MAX_LIMIT_FACTOR = 2.25;

  private static final int MAX_SAMPLE_INTERVAL_STEPS = 1024;

  /** The finding that run {@code runNumber} exceeds a limit. */
  record Overrun(long runNumber, String message, boolean isTimeout) {}

  private final Thread thread = Thread.currentThread();

  /** Odd during a run. Its release store publishes {@link #budget} to the watchdog. */
  private final AtomicLong runNumber = new AtomicLong();

  private final RunEnvironment environment = new RunEnvironment();

  private Budget budget = new Budget(0, 0, 0);
  private long stepCount;
  private long stepLimit;
  private long timeoutMillis;

  /** The watchdog reads this without synchronization, and so may see it one sample late. */
  private int inputBytes;

  // Other threads read these two without synchronization too.
  private long startAllocatedBytes;
  private long paddingBytes;

  /** The run's allocation at its last check, and the arrays that guards have announced since. */
  private long checkedBytes;

  private long announcedBytes;
  private long nextSampleStep;
  private int sampleIntervalSteps;

  /** Refers to null once a garbage collection has followed the last sample. */
  private WeakReference<Object> collectionMarker = new WeakReference<>(null);

  private @Nullable SandboxError violation;
  private volatile Overrun overrun = new Overrun(0, "", false);

  /** The thread's own name, while a JDK abort has replaced it. Guarded by this. */
  private @Nullable String threadName;

  private @Nullable StallListener stallListener;

  /** Whether {@link #stallListener} has been told of a stall. Guarded by this. */
  private boolean isStalled;

  private Meter() {}

  private static Meter register() {
    Meter meter = new Meter();
    Watchdog.register(meter);
    return meter;
  }

  public static Meter getCurrent() {
    return CURRENT.get();
  }

  /** Returns false on a virtual thread, which must not start a run. */
  public static boolean canMeasureCurrentThread() {
    return Watchdog.THREADS.getCurrentThreadAllocatedBytes() >= 0;
  }

  public void startRun(Budget runBudget) {
    startRun(runBudget, Long.MAX_VALUE);
  }

  /** Starts a run that is also stopped after {@code runTimeoutMillis} of real time. */
  public void startRun(Budget runBudget, long runTimeoutMillis) {
    if (isRunning()) {
      throw new IllegalStateException("a metered run is in progress on " + thread.getName());
    }
    budget = runBudget;
    timeoutMillis = runTimeoutMillis;
    stepCount = 0;
    stepLimit = runBudget.maxSteps();
    inputBytes = 0;
    startAllocatedBytes = Watchdog.THREADS.getCurrentThreadAllocatedBytes();
    paddingBytes = 0;
    checkedBytes = 0;
    announcedBytes = 0;
    nextSampleStep = 0;
    sampleIntervalSteps = 1;
    runNumber.setRelease(runNumber.getPlain() + 1);
    Watchdog.wakeIfIdle();
  }

  /** Sets the listener of the next run. */
  public void setStallListener(StallListener listener) {
    stallListener = listener;
  }

  /** Raises the limits of the current run, which is about to decode {@code byteCount} bytes. */
  public void addInputBytes(int byteCount) {
    inputBytes = Math.min(inputBytes + byteCount, Limits.MAX_VALUE_BYTES);
  }

  /** Returns what {@code limit} of the budget is for the input that the run has read so far. */
  long scaleLimit(long limit) {
    // Whole percents, so that the message about a small call shows the configured limit.
    long inputPercent = 100L * inputBytes / Limits.MAX_VALUE_BYTES;
    return (long) (limit * (1 + (MAX_LIMIT_FACTOR - 1) * inputPercent / 100));
  }

  /** Ends the run, and returns its first violation, even if some code caught that error. */
  public @Nullable SandboxError endRun() {
    if (overrun.runNumber() == runNumber.getPlain()) {
      endOverrun();
    } else {
      runNumber.setRelease(runNumber.getPlain() + 1);
    }
    environment.reset(null);
    stallListener = null;
    SandboxError firstViolation = violation;
    violation = null;
    return firstViolation;
  }

  /** Ends the run under the lock, so that a JDK abort cannot reach the code that follows it. */
  private synchronized void endOverrun() {
    runNumber.setRelease(runNumber.getPlain() + 1);
    if (isStalled && stallListener != null) {
      stallListener.onStallEnd();
    }
    isStalled = false;
    if (threadName != null) {
      thread.setName(threadName);
      threadName = null;
      if (violation == null) {
        violation = new SandboxError(FailureKind.LIMIT_EXCEEDED, overrun.message());
      }
    }
  }

  /** The watchdog may reach the listener of the next run instead, which is harmless. */
  void reportLongRun() {
    StallListener listener = stallListener;
    if (listener != null) {
      listener.onLongRun();
    }
  }

  /** Tells the listener if run {@code stalledRunNumber}, which has an overrun, continues. */
  synchronized void reportStall(long stalledRunNumber, long cpuMillis) {
    if (getRunNumber() == stalledRunNumber && stallListener != null) {
      isStalled = true;
      stallListener.onStall(cpuMillis);
    }
  }

  /** Returns whether the current run has broken a rule or exceeded a limit. */
  public boolean hasViolation() {
    return violation != null || overrun.runNumber() == runNumber.getPlain();
  }

  /** Sets the flag of {@link JdkMethodAborter} if that run, which has an overrun, continues. */
  synchronized void requestJdkAbort(long abortedRunNumber) {
    if (getRunNumber() == abortedRunNumber) {
      if (threadName == null) {
        threadName = thread.getName();
      }
      thread.setName(JdkMethodAborter.ABORTING_THREAD_NAME);
    }
  }

  boolean isRunning() {
    return isRunNumber(runNumber.getPlain());
  }

  static boolean isRunNumber(long number) {
    return (number & 1) == 1;
  }

  public RunEnvironment getEnvironment() {
    return environment;
  }

  Thread getThread() {
    return thread;
  }

  long getRunNumber() {
    return runNumber.getAcquire();
  }

  long getTimeoutMillis() {
    return timeoutMillis;
  }

  /** Returns whether the current run has passed its timeout, and no limit. */
  public boolean hasTimedOut() {
    Overrun found = overrun;
    return found.isTimeout() && found.runNumber() == runNumber.getPlain();
  }

  Budget getBudget() {
    return budget;
  }

  @Nullable SandboxError getViolation() {
    return violation;
  }

  /** Makes the next step of that run abort it. */
  void reportOverrun(Overrun found) {
    overrun = found;
  }

  void countStep() {
    if (!isRunning()) {
      return;
    }
    if (++stepCount > stepLimit || overrun.runNumber() == runNumber.getPlain()) {
      abortIfOverLimit();
    }
    if (stepCount >= nextSampleStep || collectionMarker.get() == null) {
      sampleAllocation();
    }
  }

  /** Samples after each garbage collection, and more often while steps allocate much. */
  private void sampleAllocation() {
    if (collectionMarker.get() == null) {
      collectionMarker = new WeakReference<>(new Object());
    }
    boolean isCheckDue =
        measureAllocatedBytes() - checkedBytes >= AllocationLimits.CHECK_INTERVAL_BYTES;
    sampleIntervalSteps =
        isCheckDue ? 1 : Math.min(2 * sampleIntervalSteps, MAX_SAMPLE_INTERVAL_STEPS);
    nextSampleStep = stepCount + sampleIntervalSteps;
    if (isCheckDue) {
      checkAllocation(0);
    }
  }

  /** Precedes the allocation of equal arrays, and aborts a run that has no room. */
  void countArrays(long arrayCount, long bytesPerArray) {
    long bytes = arrayCount * bytesPerArray;
    announcedBytes += bytes;
    if (announcedBytes >= AllocationLimits.CHECK_INTERVAL_BYTES && isRunning()) {
      paddingBytes +=
          arrayCount * AllocationLimits.computePaddingBytes(bytesPerArray, budget.regionBytes());
      checkAllocation(bytes);
    }
  }

  private void checkAllocation(long pendingBytes) {
    announcedBytes = 0;
    checkedBytes = measureAllocatedBytes();
    String message = AllocationLimits.findOverrun(this, pendingBytes);
    if (message != null) {
      reportOverrun(new Overrun(runNumber.getPlain(), message, false));
      abortIfOverLimit();
    }
  }

  /** Returns what the thread has allocated since the start of its latest run. */
  long measureAllocatedBytes() {
    return Watchdog.THREADS.getThreadAllocatedBytes(thread.getId()) - startAllocatedBytes;
  }

  long getPaddingBytes() {
    return paddingBytes;
  }

  private void abortIfOverLimit() {
    stepLimit = scaleLimit(budget.maxSteps());
    Overrun found = overrun;
    boolean hasOverrun = found.runNumber() == runNumber.getPlain();
    if (stepCount <= stepLimit && !hasOverrun) {
      return;
    }
    if (violation == null) {
      SandboxError error =
          new SandboxError(
              FailureKind.LIMIT_EXCEEDED,
              hasOverrun
                  ? found.message()
                  : Watchdog.describeOverrun(stepLimit, "steps", "function-max-steps"));
      // A class whose initializer throws is unusable for good. Only built-in classes have one, so
      // it ends, and a later step aborts.
      if (Arrays.stream(error.getStackTrace())
          .anyMatch(frame -> frame.getMethodName().equals("<clinit>"))) {
        return;
      }
      violation = error;
    }
    throw violation;
  }

  /** Returns an error for the caller to throw, and makes it the verdict of the current run. */
  SandboxError recordViolation(FailureKind kind, String message) {
    SandboxError error = new SandboxError(kind, message);
    if (violation == null && isRunning()) {
      violation = error;
    }
    return error;
  }
}
