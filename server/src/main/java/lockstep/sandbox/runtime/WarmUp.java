package lockstep.sandbox.runtime;

import static java.util.Objects.requireNonNull;

import clojure.lang.AFunction;
import clojure.lang.RT;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import lockstep.evaluation.AtomInput;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.function.Bundle;
import lockstep.function.LinkedBundle;
import lockstep.function.verifier.MemberAllowlist;
import lockstep.handle.Procedure;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.sandbox.guard.RepeatableIdentity;
import lockstep.sandbox.guard.RepeatableRandom;
import lockstep.sandbox.guard.RepeatableTime;
import lockstep.sandbox.transaction.TransactionRunner;

/**
 * Loads a bundle, runs a swap and initializes the allowed JDK classes. That shortens the first
 * call, and leaves fewer class initializers for a stack overflow to interrupt.
 */
final class WarmUp {
  private WarmUp() {}

  static void run(Evaluator evaluator, BundleLinker linker) throws IOException {
    byte[] encodedBundle = createBundle();
    BundleId id = BundleId.compute(encodedBundle);
    evaluator.loadBundle(id, encodedBundle, () -> {});

    LinkedBundle bundle = linker.link(encodedBundle);
    Object atom =
        TransactionRunner.HANDLE_RESOLVER.resolveHandle(ObjectKind.ATOM, ObjectName.of("warm-up"));
    Object[] arguments = {RT.keyword(null, "key")};
    byte[] payload =
        bundle.encodeCall(Procedure.SWAP.toCallValues((ReferenceHandle<?>) atom, arguments), null);
    byte[] value =
        bundle.getValueCodec().encode(RT.map(arguments[0], RT.vector("text", RT.set(2L))));
    Evaluation evaluation = evaluator.evaluate(new Call(id, payload), new AtomInput(value));
    if (!(evaluation instanceof Evaluation.Completed)) {
      throw new IllegalStateException("the warm-up call ended in " + evaluation);
    }
    RepeatableRandom.generateUuid();
    RepeatableTime.readZonedDateTime();
    RepeatableIdentity.formatObject(new Object());
    MemberAllowlist.getClassNames().forEach(WarmUp::initializeIfPresent);
  }

  private static byte[] createBundle() throws IOException {
    String name = SampleFunction.class.getName();
    try (InputStream input =
        WarmUp.class.getClassLoader().getResourceAsStream(name.replace('.', '/') + ".class")) {
      return Bundle.CODEC.encode(
          new Bundle(
              List.of(new Bundle.ShippedClass(name, "", requireNonNull(input).readAllBytes())),
              List.of(new Bundle.ClassDefinition(name)),
              List.of(),
              List.of()));
    }
  }

  private static void initializeIfPresent(String className) {
    try {
      Class.forName(className);
    } catch (ClassNotFoundException e) {
      // The allowlist also names classes of newer JDKs.
    }
  }

  /** Only its class file is used. */
  @SuppressWarnings("serial")
  private static final class SampleFunction extends AFunction {
    @Override
    public Object invoke(Object value) {
      return String.valueOf(value).repeat(2);
    }
  }
}
