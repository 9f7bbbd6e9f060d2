package lockstep.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import lockstep.function.Bundle;
import lockstep.function.CapturedCall;
import lockstep.handle.AtomHandle;
import lockstep.handle.UpdateFunction;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.value.Handle;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;

/** Validators and comparators that release 0.3 stored call {@code ObjectName getName()}. */
class ReleasedHandleMethodTest {
  private static final Remapper TO_RELEASED_NAME =
      new Remapper(Opcodes.ASM9) {
        @Override
        public String mapMethodName(String owner, String name, String descriptor) {
          return name.equals("getObjectName") ? "getName" : name;
        }
      };

  private final SandboxFixture fixture = new SandboxFixture(SandboxFixture.UNTIMED_LIMITS);

  private static Bundle.ShippedClass renameCalls(Bundle.ShippedClass shipped) {
    ClassWriter writer = new ClassWriter(0);
    new ClassReader(shipped.bytes()).accept(new ClassRemapper(writer, TO_RELEASED_NAME), 0);
    return new Bundle.ShippedClass(shipped.name(), shipped.path(), writer.toByteArray());
  }

  /** Returns the result of {@code function} for a handle, as if compiled against release 0.3. */
  private Object runAsReleasedCode(UpdateFunction<Object> function) {
    CapturedCall captured = SandboxFixture.encodeSwap(function);
    Bundle bundle = Bundle.CODEC.decode(captured.bundle());
    byte[] released =
        Bundle.CODEC.encode(
            new Bundle(
                bundle.classes().stream().map(ReleasedHandleMethodTest::renameCalls).toList(),
                bundle.definitions(),
                bundle.constants(),
                bundle.builtInVars()));
    BundleId bundleId = BundleId.compute(released);
    fixture.evaluator.loadBundle(bundleId, released, () -> {});
    return SandboxFixture.getResult(
        fixture.evaluator.evaluate(
            new Call(bundleId, captured.call().payload()),
            SandboxFixture.createInput(SandboxFixture.ATOM)));
  }

  @Test
  void callOfGetNameReturnsTheObjectName() {
    assertThat(
            runAsReleasedCode(
                value ->
                    ((AtomHandle<?>) value)
                        .getObjectName()
                        .compareTo(((Handle) value).getObjectName())))
        .isEqualTo(0);
  }

  @Test
  void methodReferenceToGetNameReturnsTheObjectName() {
    assertThat(
            runAsReleasedCode(
                value ->
                    Optional.of((Handle) value)
                        .map(Handle::getObjectName)
                        .orElseThrow()
                        .toString()))
        .isEqualTo("atom");
  }

  @Test
  void currentGetNameReturnsTheText() {
    assertThat(runAsReleasedCode(value -> ((Handle) value).getName())).isEqualTo("atom");
  }
}
