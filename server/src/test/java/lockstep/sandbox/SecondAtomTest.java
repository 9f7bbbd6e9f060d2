package lockstep.sandbox;

import static lockstep.sandbox.SandboxFixture.ATOM;
import static lockstep.sandbox.SandboxFixture.CODEC;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import clojure.lang.IFn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.evaluation.AccessCheck;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.function.CapturedCall;
import lockstep.handle.Procedure;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.sandbox.transaction.TransactionRunner;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An update of one atom whose function or validator uses a second atom. */
class SecondAtomTest {
  private static final ObjectName SECOND = ObjectName.of("second");

  /** The atoms that are not in {@code objects} are on another shard. */
  private static final class Input implements TransactionInput, AccessCheck {
    final Map<ObjectName, StoredObject> objects = new HashMap<>();
    String principal = "";
    int secondLookupCount;

    void addAtom(ObjectName name, long value) {
      objects.put(name, new StoredObject(ObjectKind.ATOM, CODEC.encode(value), null, null));
    }

    @Override
    public ObjectName internName(ObjectName name) {
      secondLookupCount += name.equals(SECOND) ? 1 : 0;
      return name;
    }

    @Override
    public boolean isAvailable(ObjectName name) {
      return objects.containsKey(name);
    }

    @Override
    public StoredObject getObject(ObjectName name) {
      return objects.get(name);
    }

    @Override
    public List<DeliveryId> getDeliveries() {
      return List.of();
    }

    @Override
    public boolean isDeliveryRevoked(int index) {
      return false;
    }

    @Override
    public PutAccess getPutAccess(ObjectName channel) {
      return PutAccess.NOT_FOUND;
    }

    @Override
    public String getPrincipal() {
      return principal;
    }

    @Override
    public AccessCheck getAccessCheck() {
      return principal.isEmpty() ? null : this;
    }

    @Override
    public boolean checkRead(ObjectName name) {
      return true;
    }

    @Override
    public boolean checkForeignUse(String author, ObjectName name, boolean isChange) {
      return !isChange;
    }
  }

  private final SandboxFixture fixture = new SandboxFixture(SandboxFixture.UNTIMED_LIMITS);
  private final Input input = new Input();

  private static Object createFunction(String name) {
    IFn factory = SandboxFixture.loadVar("lockstep.sandbox.second-atom-cases", name);
    return factory.invoke(TransactionRunner.HANDLE_RESOLVER.resolveHandle(ObjectKind.ATOM, SECOND));
  }

  private Evaluation evaluate(Procedure procedure, Object argument) {
    CapturedCall call =
        SandboxFixture.ENCODER.encode(procedure.toCallValues(ATOM, new Object[] {argument}));
    return fixture.evaluator.evaluate(fixture.loadBundle(call), input);
  }

  @Test
  void loopIsSkippedOnTheRealValues() {
    input.addAtom(ATOM.getObjectName(), 0);
    input.addAtom(SECOND, 1);
    assertThat(evaluate(Procedure.SWAP, createFunction("create-loop")))
        .isInstanceOf(Evaluation.Completed.class);
  }

  @Test
  @ExpectedToFail(
      value = "a run on guessed values has the whole budget of a call",
      withExceptions = UnmetExpectation.class)
  void longLoopOnAGuessedValueIsInterrupted() {
    input.addAtom(ATOM.getObjectName(), 0);
    assertThat(evaluate(Procedure.SWAP, createFunction("create-loop")))
        .isInstanceOf(Evaluation.NeedsKeys.class);

    checkExpectation(
        () ->
            assertThat(input.secondLookupCount).as("reads before and after the loop").isEqualTo(1));
  }

  @Test
  void validatorOfAnotherPrincipalChangesNothing() {
    assertThat(listWritesAfterValidatorOf("guest")).doesNotContain(SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "a validator that was set without TLS counts as the writer's own",
      withExceptions = UnmetExpectation.class)
  void validatorOfAnUnknownAuthorChangesNothing() {
    List<ObjectName> names = listWritesAfterValidatorOf("");
    checkExpectation(() -> assertThat(names).doesNotContain(SECOND));
  }

  private List<ObjectName> listWritesAfterValidatorOf(String author) {
    input.addAtom(ATOM.getObjectName(), 0);
    input.addAtom(SECOND, 0);
    input.principal = author;
    Evaluation setting = evaluate(Procedure.SET_VALIDATOR, createFunction("create-validator"));
    ((Evaluation.Completed) setting)
        .writes()
        .forEach(write -> input.objects.put(write.name(), write.object()));

    input.principal = "owner";
    return evaluate(Procedure.RESET, 1L) instanceof Evaluation.Completed completed
        ? completed.writes().stream().map(Evaluation.Write::name).toList()
        : List.of();
  }
}
