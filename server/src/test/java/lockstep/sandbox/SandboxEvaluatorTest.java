package lockstep.sandbox;

import static lockstep.sandbox.SandboxFixture.createInput;
import static lockstep.sandbox.SandboxFixture.encodeCall;
import static lockstep.sandbox.SandboxFixture.encodeSwap;
import static lockstep.sandbox.SandboxFixture.getFailure;
import static lockstep.sandbox.SandboxFixture.getResult;
import static lockstep.sandbox.SandboxFixture.loadVar;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.java.api.Clojure;
import clojure.lang.ExceptionInfo;
import clojure.lang.IFn;
import clojure.lang.RT;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import lockstep.evaluation.AtomInput;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.StalledCalls;
import lockstep.evaluation.TransactionInput;
import lockstep.function.CapturedCall;
import lockstep.handle.UpdateFunction;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SandboxEvaluatorTest {
  private final SandboxFixture sandbox = new SandboxFixture(SandboxFixture.UNTIMED_LIMITS);

  private static Object compile(String source) {
    return Clojure.var("clojure.core", "load-string").invoke("(ns application) " + source);
  }

  @Test
  void runRepeatsTheSeedAndClockReadingsOfItsInput() {
    Call call =
        sandbox.loadBundle(
            encodeSwap(
                compile("(fn [_] [(rand) (random-uuid) (System/nanoTime) (System/nanoTime)])")));
    Evaluator evaluator = sandbox.evaluator;
    AtomicReference<RecordedValues> values =
        new AtomicReference<>(new RecordedValues(1, 2, List.of()));
    TransactionInput atom = createInput(0L);
    TransactionInput input =
        (TransactionInput)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TransactionInput.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "getRecordedValues" -> values.get();
                      case "setRecordedValues" -> values.getAndSet((RecordedValues) arguments[0]);
                      default -> method.invoke(atom, arguments);
                    });
    Object expected = getResult(evaluator.evaluate(call, input));
    assertThat(values.get().clockSamples()).hasSize(2);
    assertThat(getResult(evaluator.evaluate(call, atom))).isNotEqualTo(expected);
    assertThat(getResult(evaluator.evaluate(call, input))).isEqualTo(expected);
  }

  @Test
  void asksForABundleUntilItIsLoadedAndLoadsItOnce() {
    List<Runnable> tasks = new ArrayList<>();
    SandboxEvaluator evaluator =
        new SandboxEvaluator(
            SandboxFixture.UNTIMED_LIMITS, new MemoryBudget(1L << 30, 0), tasks::add);
    CapturedCall captured = encodeSwap(compile("(fn [n] (+ n 2))"));
    BundleId id = captured.call().bundleId();
    assertThat(evaluator.evaluate(captured.call(), createInput(1L)))
        .isEqualTo(new Evaluation.NeedsBundle(id));

    AtomicInteger callbackCount = new AtomicInteger();
    evaluator.loadBundle(id, captured.bundle(), callbackCount::incrementAndGet);
    evaluator.loadBundle(id, captured.bundle(), callbackCount::incrementAndGet);
    assertThat(evaluator.isBundleLoaded(id)).isFalse();
    assertThat(tasks).hasSize(1);
    tasks.get(0).run();

    assertThat(callbackCount).hasValue(2);
    assertThat(getResult(evaluator.evaluate(captured.call(), createInput(1L)))).isEqualTo(3L);
  }

  @Test
  void cacheCountsTheDecodedSizeOfConstants() {
    MemoryBudget memory = new MemoryBudget(512L << 20, 0);
    SandboxFixture small = new SandboxFixture(SandboxFixture.UNTIMED_LIMITS, memory);
    List<BundleId> ids = new ArrayList<>();
    for (long version = 0; version < 20; version++) {
      CapturedCall captured =
          encodeSwap(
              compile(
                  "(def prices (into {} (for [id (range 10000)] [id [%d #{1 2} #{3}]])))"
                          .formatted(version)
                      + "(fn [id] (first (prices id)))"));
      assertThat(captured.bundle()).hasSizeLessThan(256 << 10);
      assertThat(getResult(small.evaluate(captured, 7L))).isEqualTo(version);
      ids.add(captured.call().bundleId());
    }
    // Each table takes over 4 MiB when it is decoded, and the pool has 41 MiB.
    assertThat(ids).filteredOn(small.evaluator::isBundleLoaded).hasSizeBetween(2, 10);
    assertThat(memory.getPool(MemoryBudget.Use.CODE).isExhausted()).isFalse();
  }

  @Test
  void cacheIsBoundedAndKeepsABundleInUse() {
    SandboxFixture small = new SandboxFixture(new SandboxLimits(1_000_000, 60_000, 1 << 28, 4));
    List<BundleId> ids = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      small.loadBundle(encodeSwap(compile("(fn [n] (- n " + index + "))")));
    }
    Call busyCall = small.loadBundle(encodeSwap(compile("(fn [n] (* n 2))")));
    for (int index = 0; index < 20; index++) {
      ids.add(small.loadBundle(encodeSwap(compile("(fn [n] (+ n " + index + "))"))).bundleId());
      assertThat(getResult(small.evaluator.evaluate(busyCall, createInput(2L)))).isEqualTo(4L);
    }
    assertThat(ids).filteredOn(small.evaluator::isBundleLoaded).hasSize(3).contains(ids.get(19));
  }

  @Test
  void aLoadThatExceedsALimitIsAttemptedAgain() {
    SandboxFixture limited = new SandboxFixture(new SandboxLimits(1000, 60_000, 1 << 28, 4));
    // Steps count only after two samples of the watchdog, so the load must take far longer.
    CapturedCall captured =
        encodeSwap(compile("(def members (set (map vector (range 400000)))) #(members %)"));
    assertThat(getFailure(limited.evaluate(captured, 1L)).kind())
        .isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(limited.evaluator.evaluate(captured.call(), createInput(1L)))
        .isEqualTo(new Evaluation.NeedsBundle(captured.call().bundleId()));
  }

  /** Returns the outcome of {@code update} on an atom with {@code validator}, after 10 loads. */
  private static Evaluation evaluateWithValidator(
      SandboxFixture fixture, Object update, Object validator, Runnable beforeLoad) {
    CapturedCall updateCall = encodeSwap(update);
    CapturedCall validatorCall = SandboxFixture.ENCODER.encode(validator);
    TransactionInput plainInput = createInput(1L);
    StoredObject object =
        new StoredObject(
            ObjectKind.ATOM, SandboxFixture.CODEC.encode(1L), validatorCall.call(), null);
    TransactionInput input =
        (TransactionInput)
            Proxy.newProxyInstance(
                TransactionInput.class.getClassLoader(),
                new Class<?>[] {TransactionInput.class},
                (proxy, method, arguments) ->
                    method.getName().equals("getObject")
                        ? object
                        : method.invoke(plainInput, arguments));
    Evaluation evaluation = fixture.evaluator.evaluate(updateCall.call(), input);
    for (int count = 0; count < 10 && evaluation instanceof Evaluation.NeedsBundle needs; count++) {
      beforeLoad.run();
      fixture.loadBundle(
          needs.id().equals(updateCall.call().bundleId()) ? updateCall : validatorCall);
      evaluation = fixture.evaluator.evaluate(updateCall.call(), input);
    }
    return evaluation;
  }

  @Test
  void functionAndValidatorDoNotEvictEachOther() {
    Object update = compile("(def zones (zipmap (range 20000) (iterate inc 1))) #(zones %)");
    Object validator = compile("#(contains? zones %)");
    SandboxFixture small =
        new SandboxFixture(SandboxFixture.UNTIMED_LIMITS, new MemoryBudget(8L << 20, 0));
    assertThat(getResult(evaluateWithValidator(small, update, validator, () -> {}))).isEqualTo(2L);

    SandboxFixture busy =
        new SandboxFixture(SandboxFixture.UNTIMED_LIMITS, new MemoryBudget(128L << 20, 0));
    BundleId earlierId = busy.loadBundle(encodeSwap(compile("#(+ % 1)"))).bundleId();
    BundleId largeId =
        busy.loadBundle(
                encodeSwap(
                    compile(
                        "(def routes (zipmap (range 200000) (map vector (range)))) #(routes %)")))
            .bundleId();
    BundleId laterId = busy.loadBundle(encodeSwap(compile("#(+ % 2)"))).bundleId();
    assertThat(List.of(earlierId, largeId, laterId)).allMatch(busy.evaluator::isBundleLoaded);

    SandboxFixture single = new SandboxFixture(new SandboxLimits(100_000_000, 60_000, 1 << 28, 1));
    assertThat(getFailure(evaluateWithValidator(single, update, validator, () -> {})).message())
        .contains("loaded together");
  }

  @Test
  void otherLoadsDoNotEvictTheBundlesOfAWaitingCall() {
    Object update = compile("(def areas (zipmap (range 20000) (iterate inc 1))) #(areas %)");
    Object validator = compile("#(contains? areas %)");
    Object other = compile("(def tariffs (zipmap (range 2000) (iterate inc 1))) #(tariffs %)");
    SandboxFixture small =
        new SandboxFixture(SandboxFixture.UNTIMED_LIMITS, new MemoryBudget(8L << 20, 0));
    assertThat(
            evaluateWithValidator(
                small, update, validator, () -> small.loadBundle(encodeSwap(other))))
        .isNotInstanceOf(Evaluation.NeedsBundle.class);
  }

  @Test
  void callEndsAlthoughLoadsLargerThanThePoolEvictItsBundles() {
    Object update = compile("(def cities (zipmap (range 20000) (iterate inc 1))) #(cities %)");
    Object validator = compile("#(contains? cities %)");
    Object other = compile("(def tolls (zipmap (range 20000) (iterate inc 1))) #(tolls %)");
    SandboxFixture small =
        new SandboxFixture(SandboxFixture.UNTIMED_LIMITS, new MemoryBudget(8L << 20, 0));
    assertThat(
            evaluateWithValidator(
                small, update, validator, () -> small.loadBundle(encodeSwap(other))))
        .isNotInstanceOf(Evaluation.NeedsBundle.class);
  }

  @Test
  void bundlesOfAFinishedOrAbandonedCallAreEvicted() {
    Object update = compile("(def depots (zipmap (range 20000) (iterate inc 1))) #(depots %)");
    Object validator = compile("#(contains? depots %)");
    CapturedCall other =
        encodeSwap(compile("(def fees (zipmap (range 2000) (iterate inc 1))) #(fees %)"));
    BundleId updateId = encodeSwap(update).call().bundleId();
    SandboxFixture small =
        new SandboxFixture(SandboxFixture.UNTIMED_LIMITS, new MemoryBudget(8L << 20, 0));
    assertThat(getResult(evaluateWithValidator(small, update, validator, () -> {}))).isEqualTo(2L);
    small.loadBundle(other);
    assertThat(small.evaluator.isBundleLoaded(updateId)).isFalse();

    small.loadBundle(encodeSwap(update));
    Runnable cancellation =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(() -> evaluateWithValidator(small, update, validator, cancellation))
        .isInstanceOf(CancellationException.class);
    List<CapturedCall> others = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      others.add(encodeSwap(compile("#(fees % " + index + ")")));
    }
    for (int count = 0; count <= 256; count++) {
      assertThat(small.evaluator.isBundleLoaded(updateId)).isTrue();
      small.loadBundle(others.get(count % 2));
    }
    assertThat(small.evaluator.isBundleLoaded(updateId)).isFalse();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void localRefCannotBlockItsRun() {
    Object function =
        compile("#(let [r (ref 1)] (dosync (ensure r) (+ (ref-history-count r) (alter r inc))))");
    assertThat(getResult(sandbox.run(function))).isEqualTo(2L);
  }

  @Test
  void callReadsTheStoredValueAndNotTheLastWrittenOne() {
    CapturedCall increment = encodeSwap(compile("#(update % :count inc)"));
    Object stored = compile("{:count 1 :text \"long enough to be kept decoded\"}");
    Object written = getResult(sandbox.evaluate(increment, stored));
    assertThat(getResult(sandbox.evaluate(increment, stored))).isEqualTo(written);
    assertThat(getResult(sandbox.evaluate(increment, written)))
        .isEqualTo(compile("{:count 3 :text \"long enough to be kept decoded\"}"));
  }

  @Test
  void modifiedArrayOfAFailedCallReachesNoLaterCall() {
    Object stored =
        getResult(sandbox.evaluate(encodeSwap(compile("(fn [_] [(long-array 32)])")), 0));
    SandboxFixture.getFailure(
        sandbox.evaluate(encodeSwap(compile("#(do (aset-long (% 0) 0 7) (/ 1 0))")), stored));
    assertThat(getResult(sandbox.evaluate(encodeSwap(compile("#(first (% 0))")), stored)))
        .isEqualTo(0L);
  }

  @Test
  void multimethodCachesACharacterAfterManyOtherValues() {
    Object function =
        compile(
            """
        (defmulti count-token identity)
        (doseq [token "0123456789abcdef"] (defmethod count-token token [_] 0))
        (defmethod count-token :default [_] 1)
        #(transduce (map count-token) + (concat (range 1000) (repeat 200000 (char 120))))
        """);
    SandboxFixture limited = new SandboxFixture(new SandboxLimits(20_000_000, 60_000, 1L << 32, 4));
    assertThat(getResult(limited.run(function))).isEqualTo(201_000L);
  }

  @Test
  void multimethodPrefersAnExactMatchAfterManyOtherValues() {
    Object function =
        compile(
            """
        (def categories
          (reduce (fn [hierarchy [child parent]] (derive hierarchy child parent))
                  (make-hierarchy)
                  (for [child [:fish :eggs :milk :wine] parent [:cold :fragile :heavy :urgent]] [child parent])))
        (defmulti compute-fee identity :hierarchy #'categories)
        (doseq [parent (keys (:descendants categories))] (defmethod compute-fee parent [_] 100))
        (doseq [child (keys (:parents categories))] (defmethod compute-fee child [_] 1))
        (defmethod compute-fee :default [_] 0)
        #(transduce (map compute-fee) + (concat (range 1100) [:fish :eggs :milk :wine]))
        """);
    SandboxFixture limited = new SandboxFixture(new SandboxLimits(20_000_000, 60_000, 1L << 32, 4));
    assertThat(getResult(limited.run(function))).isEqualTo(4L);
  }

  @Test
  void callsShareOnlyTheHeapThatTheStateLeaves() {
    Object allocateForever = compile("(fn [] (loop [] (count (str (rand))) (recur)))");
    MemoryBudget memory = new MemoryBudget(1L << 30, 0);
    SandboxFixture unlimited =
        new SandboxFixture(
            new SandboxLimits(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, 4), memory);
    memory.openAccount(MemoryBudget.Use.STATE).setBytes(Runtime.getRuntime().maxMemory() / 2);
    assertThat(getFailure(unlimited.run(allocateForever)).message())
        .contains("33,554,432 allocated bytes");
  }

  @Test
  void eachLimitIsNamedInItsRefusal() {
    long unlimited = Long.MAX_VALUE;
    Object allocateForever = compile("(fn [] (loop [] (count (str (rand))) (recur)))");
    assertStopped(new SandboxLimits(1000, unlimited, unlimited, 1), allocateForever, "max-steps");
    assertStopped(new SandboxLimits(unlimited, 1, unlimited, 1), allocateForever, "max-cpu-ms");
    assertStopped(
        new SandboxLimits(unlimited, unlimited, 1000, 1), allocateForever, "max-allocation");
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void runWithinItsLimitsIsStoppedAtItsTimeout() {
    SandboxFixture unlimited =
        new SandboxFixture(new SandboxLimits(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, 8));
    Call call = unlimited.loadBundle(encodeSwap(compile("(fn [n] (while (zero? n)) n)")));

    assertThat(
            unlimited.evaluator.evaluate(call, new AtomInput(SandboxFixture.CODEC.encode(0L), 20)))
        .isEqualTo(new Evaluation.Expired());
    assertThat(getResult(unlimited.evaluator.evaluate(call, createInput(1L)))).isEqualTo(1L);
  }

  private static void assertStopped(SandboxLimits limits, Object function, String limitName) {
    Result.Failed failure = getFailure(new SandboxFixture(limits).run(function));
    assertThat(failure.kind()).isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(failure.message()).contains(limitName);
  }

  @Test
  void endlessLoopsDoNotFailCallsOnOtherThreads() {
    SandboxFixture limited = new SandboxFixture(new SandboxLimits(5_000_000, 60_000, 1 << 29, 8));
    Call endlessCall = limited.loadBundle(encodeCall(compile("(fn [] (loop [] (recur)))")));
    Call finiteCall = limited.loadBundle(encodeCall(compile("(fn [] (reduce + (range 1000)))")));
    TransactionInput input = createInput(null);
    CompletableFuture<Void> endlessRuns =
        CompletableFuture.runAsync(
            () -> {
              for (int run = 0; run < 10; run++) {
                assertThat(getFailure(limited.evaluator.evaluate(endlessCall, input)).kind())
                    .isEqualTo(FailureKind.LIMIT_EXCEEDED);
                assertThat(getResult(limited.evaluator.evaluate(finiteCall, input)))
                    .isEqualTo(499_500L);
              }
            });
    while (!endlessRuns.isDone()) {
      assertThat(getResult(limited.evaluator.evaluate(finiteCall, input))).isEqualTo(499_500L);
    }
    endlessRuns.join();
  }

  @Test
  void exceptionInALazyResultReachesTheCaller() {
    Result.Failed failure =
        getFailure(sandbox.run(compile("(fn [] (map #(throw (ex-info \"bad\" {:id %})) [7]))")));
    assertThat(failure.kind()).isEqualTo(FailureKind.THROWN);
    ExceptionInfo exception = (ExceptionInfo) SandboxFixture.CODEC.decode(failure.exception());
    assertThat(exception.getData()).isEqualTo(Clojure.read("{:id 7}"));
  }

  @Test
  void exceptionWithASequenceThatNeverYieldsReachesTheCaller() {
    SandboxFixture limited = new SandboxFixture(new SandboxLimits(1_000_000, 60_000, 1 << 28, 8));
    Result.Failed failure =
        getFailure(
            limited.run(compile("#(throw (ex-info \"bad\" {:ids (filter neg? (range)) :id 7}))")));

    assertThat(failure.kind()).isEqualTo(FailureKind.THROWN);
    ExceptionInfo exception = (ExceptionInfo) SandboxFixture.CODEC.decode(failure.exception());
    assertThat(exception.getData())
        .isEqualTo(
            Clojure.read(
                "{:id 7 :ids \"#omitted[clojure.lang.LazySeq: it is too large or infinite]\"}"));
  }

  @Test
  void refusesOnlyTheCallThatHasStalledAServer() {
    Object increment = compile("(fn [amount] (fn [n] (+ n amount)))");
    CapturedCall stalled = encodeSwap(((IFn) increment).invoke(1L));
    sandbox
        .evaluator
        .getStalledCalls()
        .setRefusedCalls(Set.of(StalledCalls.CallDigest.compute(stalled.call())));

    assertThat(getFailure(sandbox.evaluate(stalled, 1L)).message()).contains("could not abort");
    assertThat(getResult(sandbox.evaluate(encodeSwap(((IFn) increment).invoke(2L)), 1L)))
        .isEqualTo(3L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(java.text.Normalizer/normalize \"\\ufb01\" java.text.Normalizer$Form/NFKD)",
        "(.format (.withLocale (java.time.format.DateTimeFormatter/ofPattern \"B\") java.util.Locale/KOREAN) java.time.LocalTime/NOON)"
      })
  void stackOverflowLeavesJdkClassesUsable(String expression) {
    CapturedCall captured =
        encodeSwap(
            compile(
                """
                (defn use-class [use?] (when use? %s))
                (defn call-at-depth [depth use?]
                  (if (zero? depth) (apply use-class [use?]) (call-at-depth (dec depth) use?)))
                (fn [[depth use?]] (call-at-depth depth use?))
                """
                    .formatted(expression)));
    BiPredicate<Long, Boolean> completes =
        (depth, usesClass) ->
            sandbox.evaluate(captured, RT.vector(depth, usesClass)) instanceof Evaluation.Completed;
    // Compilation shrinks the frames, so the search for the end of the stack is repeated.
    long maxDepth = 0;
    for (int round = 0; round < 3; round++) {
      for (long step = 1 << 18; step > 0; step /= 2) {
        maxDepth += completes.test(maxDepth + step, false) ? step : 0;
      }
    }
    // Each call gets a little further into the first use of the class.
    long depth = maxDepth;
    while (depth > maxDepth - 500 && !completes.test(depth, true)) {
      depth--;
    }

    assertThat(getResult(sandbox.evaluate(captured, RT.vector(0L, true))))
        .isInstanceOf(String.class);
  }

  @Test
  void modifiedConstantIsRestoredForTheNextCall() {
    CapturedCall captured =
        encodeSwap(
            compile(
                "(def shared-table (byte-array [1]))"
                    + "(fn [n] (when n (aset-byte shared-table 0 n)) (long (first shared-table)))"));
    assertThat(getFailure(sandbox.evaluate(captured, 9L)).message()).contains("Modifying an array");
    assertThat(getResult(sandbox.evaluate(captured, null))).isEqualTo(1L);
  }

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stackOverflowLeavesASharedMultimethodUsable() {
    // Each new dispatch value updates the method cache, and the padding moves the overflow.
    CapturedCall captured =
        encodeSwap(
            compile(
                """
                (defmulti descend identity)
                (defmethod descend :default [depth] (inc (descend (inc depth))))
                (defn pad [frames start] (if (zero? frames) (descend start) (inc (pad (dec frames) start))))
                (fn [run] (pad run (* run 1000000)))
                """));
    for (long run = 0; run < 40; run++) {
      assertThat(getFailure(sandbox.evaluate(captured, run)).message()).contains("stack");
    }
  }

  @Test
  void javaLambdasHaveTheSameLimits() {
    SandboxFixture limited = new SandboxFixture(new SandboxLimits(100_000, 60_000, 1 << 28, 8));
    UpdateFunction<Object> repeatByReference =
        count -> {
          BiFunction<String, Integer, String> repeat = String::repeat;
          Supplier<String> describe = List.of(repeat.apply("ab", (Integer) count))::toString;
          return describe.get() + count;
        };
    CapturedCall repeatCall = encodeSwap(repeatByReference);
    assertThat(getResult(limited.evaluate(repeatCall, 2))).isEqualTo("[abab]2");
    assertThat(getFailure(limited.evaluate(repeatCall, 500_000_000)).message())
        .contains("array or string");

    UpdateFunction<Object> loopWhileLocked =
        value -> {
          synchronized (value) {
            while (value.hashCode() != 0) {}
          }
          return value;
        };
    assertThat(getFailure(limited.evaluate(encodeSwap(loopWhileLocked), 1)).message())
        .contains("steps", "SandboxEvaluatorTest");
  }

  @Test
  void evictedBundlesAreUnloaded() {
    SandboxFixture small = new SandboxFixture(new SandboxLimits(1_000_000, 60_000, 1 << 28, 2));
    int bundleCount = 40;
    List<CapturedCall> calls = new ArrayList<>();
    for (int index = 0; index < bundleCount; index++) {
      // Printing and reducing put the shipped class in the dispatch caches of Clojure itself.
      calls.add(
          encodeCall(
              compile(
                  "(fn [] (let [items (reify Iterable (iterator [_] (.iterator [%d])))]"
                          .formatted(index)
                      + " (pr-str items) (reduce + items)))")));
    }
    System.gc();
    long unloadedBefore = ManagementFactory.getClassLoadingMXBean().getUnloadedClassCount();
    calls.forEach(call -> getResult(small.evaluate(call, null)));
    System.gc();
    assertThat(ManagementFactory.getClassLoadingMXBean().getUnloadedClassCount() - unloadedBefore)
        .isGreaterThan(2L * bundleCount);
  }

  @Test
  void mutatedBundlesAndCallsEndInAnEvaluation() {
    SandboxFixture limited = new SandboxFixture(new SandboxLimits(100_000, 60_000, 1 << 26, 16));
    List<List<Object>> cases = loadVar("lockstep.sandbox.allowed-cases", "function-cases");
    List<CapturedCall> originals = cases.stream().map(row -> encodeCall(row.get(1))).toList();
    TransactionInput input = createInput(null);
    Random random = new Random(1);
    int completedCount = 0;
    int runCount = 2000;
    for (int run = 0; run < runCount; run++) {
      CapturedCall original = originals.get(random.nextInt(originals.size()));
      byte[] bundle = original.bundle().clone();
      byte[] payload = original.call().payload().clone();
      byte[] mutated = random.nextInt(5) == 0 ? payload : bundle;
      mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
      BundleId id = BundleId.compute(bundle);
      limited.evaluator.loadBundle(id, bundle, () -> {});

      Evaluation evaluation = limited.evaluator.evaluate(new Call(id, payload), input);
      if (evaluation instanceof Evaluation.Completed) {
        completedCount++;
      } else {
        assertThat(getFailure(evaluation).message()).as("run %d", run).isNotBlank();
      }
    }
    assertThat(completedCount).isBetween(1, runCount / 2);
    assertThat(getResult(limited.run(compile("(fn [] (pr-str (map inc [1])))")))).isEqualTo("(2)");
  }
}
