package lockstep.sandbox.runtime;

import static java.util.Objects.requireNonNull;

import clojure.lang.Associative;
import clojure.lang.Var;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.StalledCalls;
import lockstep.evaluation.TransactionInput;
import lockstep.function.DecodedCall;
import lockstep.function.LinkedBundle;
import lockstep.function.MutableData;
import lockstep.function.StoredBindings;
import lockstep.memory.MemoryBudget;
import lockstep.memory.SerialExecutor;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.sandbox.guard.Budget;
import lockstep.sandbox.guard.Guard;
import lockstep.sandbox.guard.Meter;
import lockstep.sandbox.guard.SandboxError;
import lockstep.sandbox.guard.SharedDataGuards;
import lockstep.sandbox.guard.StallListener;
import lockstep.sandbox.transaction.BundleNotLoadedException;
import lockstep.sandbox.transaction.CallRuntime;
import lockstep.sandbox.transaction.TransactionRunner;
import lockstep.value.CodedValue;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/** The evaluator inside the isolated class loader. Initializing this class loads Clojure. */
public final class IsolatedEvaluator implements Evaluator {
  private static final int MIN_RECORDED_KEY_COUNT = 10;

  static {
    TransactionRunner.install();
  }

  private static final ClojureRuntime CLOJURE = new ClojureRuntime(TransactionRunner::offerOutput);
  private static final Object NO_THREAD_BINDINGS = Var.getThreadBindingFrame();

  private final Budget callBudget;
  private final Budget loadBudget;
  private final Executor backgroundExecutor;

  /** Runs large loads one at a time, because their memory is known only when they end. */
  private final Executor largeLoadExecutor;

  private final BundleLinker linker;
  private final BundleCache cache;
  private final BundleReloads reloads = new BundleReloads();
  private final LinkedBundle emptyBundle;
  private final DecodedValueCache valueCache;
  private final StalledCalls stalledCalls;

  /** The callbacks that wait for each load in progress. Guarded by itself. */
  private final Map<BundleId, List<Runnable>> pendingLoads = new HashMap<>();

  public IsolatedEvaluator(
      Budget budget,
      int maxLoadedBundles,
      MemoryBudget memory,
      Executor backgroundExecutor,
      StalledCalls stalledCalls) {
    this.stalledCalls = stalledCalls;
    LongSupplier stateBytes = memory.getPool(MemoryBudget.Use.STATE)::getUsedBytes;
    this.callBudget =
        new Budget(
            budget.maxSteps(), budget.maxCpuMillis(), budget.maxAllocatedBytes(), stateBytes);
    this.loadBudget = callBudget.forLoading();
    this.backgroundExecutor = backgroundExecutor;
    this.largeLoadExecutor = new SerialExecutor(backgroundExecutor);
    this.valueCache = new DecodedValueCache(memory.openAccount(MemoryBudget.Use.DECODED_VALUES));
    this.linker = new BundleLinker(CLOJURE, maxLoadedBundles, memory);
    this.cache =
        new BundleCache(
            maxLoadedBundles,
            memory.openAccount(MemoryBudget.Use.CODE),
            CLOJURE::clearDispatchCaches);
    this.emptyBundle = linker.createEmptyBundle();
  }

  /** Initializes the code that a first call would otherwise have to. */
  public static void warmUp() throws IOException {
    Budget unlimited = new Budget(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    MemoryBudget memory = new MemoryBudget(Runtime.getRuntime().maxMemory(), 0);
    WarmUp.run(
        new IsolatedEvaluator(unlimited, 1, memory, Runnable::run, new StalledCalls()),
        new BundleLinker(CLOJURE, 1, memory));
  }

  @Override
  public boolean isBundleLoaded(BundleId id) {
    return cache.get(id) != null;
  }

  @Override
  public void loadBundle(BundleId id, byte[] bundle, Runnable onLoaded) {
    synchronized (pendingLoads) {
      List<Runnable> callbacks = pendingLoads.computeIfAbsent(id, key -> new ArrayList<>());
      callbacks.add(onLoaded);
      if (callbacks.size() > 1) {
        return;
      }
    }
    Executor executor = bundle.length < LARGE_BUNDLE_BYTES ? backgroundExecutor : largeLoadExecutor;
    executor.execute(() -> completeLoad(id, bundle));
  }

  private void completeLoad(BundleId id, byte[] bundle) {
    if (!isBundleLoaded(id)) {
      cache.add(linkWithinLimits(id, bundle));
    }
    List<Runnable> callbacks;
    synchronized (pendingLoads) {
      callbacks = requireNonNull(pendingLoads.remove(id));
    }
    callbacks.forEach(Runnable::run);
  }

  private BundleCache.Entry linkWithinLimits(BundleId id, byte[] encodedBundle) {
    BundleCache.Entry entry = null;
    Throwable thrown = null;
    Meter meter = Meter.getCurrent();
    meter.startRun(loadBudget);
    meter.addInputBytes(encodedBundle.length);
    try {
      entry = linker.createEntry(id, encodedBundle);
    } catch (Throwable e) {
      thrown = e;
    }
    thrown = endRun(meter, thrown);
    return thrown == null
        ? requireNonNull(entry)
        : new BundleCache.Entry(
            id, 0, null, Failures.describeUnexpected("Loading the function", thrown));
  }

  @Override
  public Evaluation evaluate(Call call, TransactionInput input) {
    Evaluation evaluation = runCall(call, input);
    return evaluation instanceof Evaluation.NeedsBundle needs
            && !reloads.tryCountLoad(call, needs.id())
        ? createFailure(
            FailureKind.LIMIT_EXCEEDED,
            "The code of the function and of its objects' validators does not stay loaded, because other calls fill the code pool. Refer to less data in them, or give the servers a larger heap.")
        : evaluation;
  }

  private Evaluation runCall(Call call, TransactionInput input) {
    if (stalledCalls.isRefused(call)) {
      return createFailure(
          FailureKind.LIMIT_EXCEEDED,
          "The call is refused because it has just exceeded a limit inside one JDK method, where a server could not abort it. Pass less data to that method.");
    }
    Meter meter = Meter.getCurrent();
    Run run;
    BundleId id = call.bundleId();
    if (id == null) {
      run = new Run(call, meter, null, emptyBundle);
    } else {
      BundleCache.Entry entry = cache.get(id);
      if (entry == null) {
        return new Evaluation.NeedsBundle(id);
      }
      if (entry.bundle == null) {
        return new Evaluation.Failed(takeRefusal(entry));
      }
      run = new Run(call, meter, entry, entry.bundle);
    }

    Evaluation evaluation = null;
    Throwable thrown = null;
    meter.setStallListener(run);
    meter.startRun(callBudget, input.getTimeoutMillis());
    meter.getEnvironment().reset(input::getRecordedValues);
    meter.getEnvironment().replaceLocale(run.ownBundle.getLocale());
    try {
      evaluation = TransactionRunner.run(call, input, run);
    } catch (Throwable e) {
      thrown = e;
    }
    String unrepeatableOperation = meter.getEnvironment().getUnrepeatableOperation();
    RecordedValues recordedValues = meter.getEnvironment().findRecordedValues();
    boolean hasTimedOut = meter.hasTimedOut();
    thrown = endRun(meter, thrown);
    if (recordedValues != null) {
      input.setRecordedValues(recordedValues);
    }
    if (cache.hasReservation()
        && !(evaluation instanceof Evaluation.NeedsBundle
            || evaluation instanceof Evaluation.NeedsKeys)) {
      cache.releaseReservation(run.listEntries());
    }
    if (hasTimedOut && thrown != null) {
      run.unloadModifiedBundles();
      return new Evaluation.Expired();
    }
    if (evaluation instanceof Evaluation.NeedsBundle needs
        && !cache.tryPinUntilAdded(run.listEntries(), needs.id())) {
      run.unloadModifiedBundles();
      return createFailure(
          FailureKind.LIMIT_EXCEEDED,
          "The code of the function and of its objects' validators is too large to be loaded together. Refer to less data in them, or give the servers a larger heap.");
    }
    // A run that lacks a key or a bundle continues on guesses, so its violations do not count.
    if (evaluation instanceof Evaluation.NeedsBundle
        || evaluation instanceof Evaluation.NeedsKeys) {
      run.unloadModifiedBundles();
      return unrepeatableOperation != null && evaluation instanceof Evaluation.NeedsKeys
          ? createFailure(
              FailureKind.FUNCTION_REJECTED,
              "The function is refused because it must run again for a further key, and that run could differ: "
                  + unrepeatableOperation)
          : evaluation;
    }
    if (run.exception != null && thrown != null && Failures.isExceededLimit(thrown)) {
      evaluation = run.describeExceptionWithoutLazyData(run.exception);
      thrown = evaluation == null ? thrown : null;
    }
    if (run.unloadModifiedBundles()) {
      return createFailure(FailureKind.FUNCTION_REJECTED, SharedDataGuards.REFUSAL);
    }
    if (thrown != null) {
      return new Evaluation.Failed(Failures.describeUnexpected("Reporting the outcome", thrown));
    } else if (run.capturedData.isModified()) {
      return createFailure(
          FailureKind.FUNCTION_REJECTED,
          "Modifying a captured array or Java collection, or one passed as an argument, is"
              + " refused because the server has only a copy. Create the object inside the"
              + " function, or modify a copy, and return it.");
    }
    return requireNonNull(evaluation);
  }

  private static Evaluation createFailure(FailureKind kind, String message) {
    return new Evaluation.Failed(new Result.Failed(kind, message));
  }

  /**
   * Returns why {@code entry} did not load. A lack of memory or time may not recur, so the next
   * call loads the bundle again.
   */
  private Result.Failed takeRefusal(BundleCache.Entry entry) {
    Result.Failed refusal = requireNonNull(entry.refusal);
    if (refusal.kind() == FailureKind.LIMIT_EXCEEDED) {
      cache.remove(entry);
    }
    return refusal;
  }

  /** Returns the run's violation if it has one, and otherwise {@code thrown}. */
  private static @Nullable Throwable endRun(Meter meter, @Nullable Throwable thrown) {
    SandboxError violation = meter.endRun();
    // An abort skips the finally blocks that pop dynamic bindings.
    if (Var.getThreadBindingFrame() != NO_THREAD_BINDINGS) {
      Var.resetThreadBindingFrame(NO_THREAD_BINDINGS);
    }
    return violation != null ? violation : thrown;
  }

  /** The bundles of one run: the call's own, and those of the validators that it decodes. */
  private final class Run implements CallRuntime, StallListener {
    private final Call call;
    private final Meter meter;
    private final BundleCache.@Nullable Entry ownEntry;
    private final LinkedBundle ownBundle;
    private @Nullable List<BundleCache.Entry> validatorEntries;
    private MutableData capturedData = MutableData.NONE;

    private StalledCalls.@Nullable CallDigest digest;

    /** What the function threw while it was within its limits. */
    private @Nullable Throwable exception;

    Run(Call call, Meter meter, BundleCache.@Nullable Entry ownEntry, LinkedBundle ownBundle) {
      this.call = call;
      this.meter = meter;
      this.ownEntry = ownEntry;
      this.ownBundle = ownBundle;
    }

    @Override
    public DecodedCall decodeCall(Call decoded) {
      LinkedBundle bundle = findBundle(decoded.bundleId());
      meter.addInputBytes(decoded.payload().length + bundle.getCollectionBytes());
      DecodedCall result = bundle.decodeCall(decoded.payload());
      capturedData = capturedData.concat(result.capturedData());
      return result;
    }

    private LinkedBundle findBundle(@Nullable BundleId id) {
      if (id == null) {
        return emptyBundle;
      }
      if (id.equals(call.bundleId())) {
        return ownBundle;
      }
      // A run keeps the bundles that it has used, also if the cache has evicted them since.
      for (int index = 0; validatorEntries != null && index < validatorEntries.size(); index++) {
        if (validatorEntries.get(index).id.equals(id)) {
          return requireNonNull(validatorEntries.get(index).bundle);
        }
      }
      BundleCache.Entry entry = cache.get(id);
      if (entry == null) {
        throw new BundleNotLoadedException(id);
      }
      if (entry.bundle == null) {
        throw Guard.refuse("A stored validator: " + takeRefusal(entry).message());
      }
      if (validatorEntries == null) {
        validatorEntries = new ArrayList<>();
      }
      validatorEntries.add(entry);
      return entry.bundle;
    }

    @Override
    public Call encodeCall(@Nullable Object[] values, @Nullable Associative bindings) {
      return new Call(call.bundleId(), ownBundle.encodeCall(values, bindings));
    }

    @Override
    public StoredBindings getStoredBindings(@Nullable Call validator) {
      return (validator == null ? ownBundle : findBundle(validator.bundleId())).getStoredBindings();
    }

    @Override
    public LinkedBundle getBundle(Call validator) {
      return findBundle(validator.bundleId());
    }

    @Override
    public Throwable convertException(Throwable exception, Call validator) {
      // The sandbox's own exceptions are the same for all bundles, and a call without one has no
      // catch.
      return ownEntry == null
              || exception.getClass().getName().startsWith("lockstep.sandbox.")
              || Failures.describeRefusal(exception) != null
          ? exception
          : ownBundle.convertException(exception, findBundle(validator.bundleId()));
    }

    @Override
    public @Nullable Object decodeValue(byte[] bytes) {
      meter.addInputBytes(bytes.length);
      return ownBundle.getValueCodec().decode(bytes);
    }

    @Override
    public @Nullable Object decodeState(ObjectName name, byte[] bytes) {
      meter.addInputBytes(bytes.length);
      if (bytes.length < DecodedValueCache.MIN_VALUE_BYTES) {
        CodedValue recent = RecentWrites.findValue(name, bytes);
        return recent != null ? recent.value() : ownBundle.getValueCodec().decode(bytes);
      }
      CodedValue coded = valueCache.find(name, bytes);
      if (coded == null) {
        coded = ownBundle.getValueCodec().decodeAndClassify(bytes);
        valueCache.offer(name, coded);
      }
      return coded.value();
    }

    @Override
    public CodedValue encodeAndClassify(@Nullable Object value) {
      return ownBundle.getValueCodec().encodeAndClassify(value);
    }

    @Override
    public CodedValue encodeState(ObjectName name, @Nullable Object value, int storedLength) {
      if (storedLength < DecodedValueCache.MIN_VALUE_BYTES) {
        CodedValue coded = encodeAndClassify(value);
        RecentWrites.offerValue(name, coded);
        return coded;
      }
      CodedValue previous = valueCache.findLatest(name);
      CodedValue coded =
          previous == null
              ? encodeAndClassify(value)
              : ownBundle.getValueCodec().encodeChange(value, previous);
      valueCache.offer(name, coded);
      return coded;
    }

    @Override
    public byte[] encodeValue(@Nullable Object value) {
      return ownBundle.getValueCodec().encode(value);
    }

    @Override
    public byte[] encodeOutputs(List<List<?>> outputs) {
      return ownBundle.getValueCodec().encodeReport(outputs, Failures::selectFunctionFrames);
    }

    @Override
    public ValueCodec getValueCodec() {
      return ownBundle.getValueCodec();
    }

    @Override
    public int getLatestKeyCount() {
      return ownEntry == null ? 0 : ownEntry.latestKeyCount;
    }

    @Override
    public void recordKeyCount(int keyCount) {
      // All event loops read the entry, so the small counts of most calls do not write it.
      int recordedCount = keyCount < MIN_RECORDED_KEY_COUNT ? 0 : keyCount;
      if (ownEntry != null && ownEntry.latestKeyCount != recordedCount) {
        ownEntry.latestKeyCount = recordedCount;
      }
    }

    @Override
    public Result.Failed describeFailure(Throwable thrown) {
      exception = meter.hasViolation() ? null : thrown;
      return Failures.describeFailure(
          thrown, ownBundle.getValueCodec(), /* realizesSequences= */ true);
    }

    /** Describes {@code thrown} in a metered run of its own. Returns null if that fails too. */
    @Nullable Evaluation describeExceptionWithoutLazyData(Throwable thrown) {
      Evaluation evaluation = null;
      Throwable encodingFailure = null;
      meter.setStallListener(this);
      meter.startRun(callBudget);
      try {
        evaluation =
            new Evaluation.Failed(
                Failures.describeFailure(
                    thrown, ownBundle.getValueCodec(), /* realizesSequences= */ false));
      } catch (Throwable e) {
        encodingFailure = e;
      }
      return endRun(meter, encodingFailure) == null ? evaluation : null;
    }

    @Override
    public void onLongRun() {
      stalledCalls.reportLongRun();
    }

    @Override
    public void onStall(long cpuMillis) {
      if (digest == null) {
        digest = StalledCalls.CallDigest.compute(call);
      }
      stalledCalls.reportStall(this, new StalledCalls.Stall(digest, cpuMillis));
    }

    @Override
    public void onStallEnd() {
      stalledCalls.endStall(this);
    }

    Set<BundleCache.Entry> listEntries() {
      Set<BundleCache.Entry> entries =
          new HashSet<>(validatorEntries == null ? List.of() : validatorEntries);
      if (ownEntry != null) {
        entries.add(ownEntry);
      }
      return entries;
    }

    /** Returns whether a bundle's mutable constants changed. Its next call loads it afresh. */
    boolean unloadModifiedBundles() {
      boolean isModified = ownEntry != null && unloadIfModified(ownEntry);
      if (validatorEntries != null) {
        for (BundleCache.Entry entry : validatorEntries) {
          isModified |= unloadIfModified(entry);
        }
      }
      return isModified;
    }

    private boolean unloadIfModified(BundleCache.Entry entry) {
      boolean isModified = requireNonNull(entry.bundle).isDataModified();
      if (isModified) {
        cache.remove(entry);
      }
      return isModified;
    }
  }
}
