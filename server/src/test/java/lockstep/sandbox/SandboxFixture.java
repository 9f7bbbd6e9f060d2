package lockstep.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import clojure.lang.IDeref;
import java.util.concurrent.FutureTask;
import lockstep.evaluation.AtomInput;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.function.Bundle;
import lockstep.function.CallEncoder;
import lockstep.function.CapturedCall;
import lockstep.function.CodeVerifier;
import lockstep.handle.Procedure;
import lockstep.handle.ReferenceHandle;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.Call;
import lockstep.protocol.CallResult;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.sandbox.transaction.TransactionRunner;
import lockstep.value.ValueCodec;

/** Ships functions to an evaluator without the client's checks, so that the server's decide. */
final class SandboxFixture {
  /** The defaults without the CPU limit's dependence on the machine's speed and load. */
  static final SandboxLimits UNTIMED_LIMITS =
      new SandboxLimits(
          SandboxLimits.DEFAULTS.maxSteps(),
          60_000,
          SandboxLimits.DEFAULTS.maxAllocatedBytes(),
          SandboxLimits.DEFAULTS.maxLoadedBundles());

  static final CallEncoder ENCODER =
      new CallEncoder(
          new CodeVerifier() {
            @Override
            public void verifyBundle(Bundle bundle) {}

            @Override
            public void verifyVar(String name) {}
          },
          SandboxedComparator::new);

  static final ValueCodec CODEC = ENCODER.createValueCodec(TransactionRunner.HANDLE_RESOLVER);

  static final ReferenceHandle<?> ATOM =
      (ReferenceHandle<?>)
          TransactionRunner.HANDLE_RESOLVER.resolveHandle(ObjectKind.ATOM, ObjectName.of("atom"));

  final SandboxEvaluator evaluator;

  SandboxFixture(SandboxLimits limits) {
    this(limits, new MemoryBudget(8L << 30, 0));
  }

  SandboxFixture(SandboxLimits limits, MemoryBudget memory) {
    evaluator = new SandboxEvaluator(limits, memory, Runnable::run);
  }

  /** Returns the value of a Var in a test namespace, which it loads. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  static <T> T loadVar(String namespace, String name) {
    Clojure.var("clojure.core", "require").invoke(Clojure.read(namespace));
    return (T) ((IDeref) Clojure.var(namespace, name)).deref();
  }

  /** Encodes a call of a function without arguments. */
  static CapturedCall encodeCall(Object function) {
    Object callFunction = Clojure.var("clojure.core", "apply");
    return encodeSwap(
        Clojure.var("clojure.core", "partial").invoke(((IDeref) callFunction).deref(), function));
  }

  static CapturedCall encodeSwap(Object function) {
    return ENCODER.encode(Procedure.SWAP.toCallValues(ATOM, new Object[] {function}));
  }

  Evaluation run(Object function) {
    return evaluate(encodeCall(function), null);
  }

  Evaluation evaluate(CapturedCall captured, Object atomValue) {
    Call call = loadBundle(captured);
    return evaluator.evaluate(call, createInput(atomValue));
  }

  Call loadBundle(CapturedCall captured) {
    if (captured.bundle() != null) {
      evaluator.loadBundle(captured.call().bundleId(), captured.bundle(), () -> {});
    }
    return captured.call();
  }

  /** Runs {@code task} on a thread with the stack of an event loop. */
  static void runWithServerStack(Runnable task) throws Exception {
    FutureTask<Void> future = new FutureTask<>(task, null);
    new Thread(null, future, "evaluator", SandboxLimits.THREAD_STACK_BYTES).start();
    future.get();
  }

  static Object getResult(Evaluation evaluation) {
    assertThat(evaluation).isInstanceOf(Evaluation.Completed.class);
    return CODEC.decode(CallResult.decode(((Evaluation.Completed) evaluation).result()).value());
  }

  static Result.Failed getFailure(Evaluation evaluation) {
    assertThat(evaluation).isInstanceOf(Evaluation.Failed.class);
    return ((Evaluation.Failed) evaluation).failure();
  }

  static TransactionInput createInput(Object atomValue) {
    return new AtomInput(CODEC.encode(atomValue));
  }
}
