package lockstep.function.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.V17;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import lockstep.function.Bundle;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.tree.ClassNode;

@Tag("fuzz")
class BundleVerifierTest {
  private static final String NAME = "app/Update";
  private static final String OBJECT = "java/lang/Object";
  private static final String PATH = "#'app/outer -> #'app/inner";
  private static final Handle EXIT =
      new Handle(H_INVOKESTATIC, "java/lang/System", "exit", "(I)V", false);

  @Test
  void acceptsAllowedAndInheritedMembers() {
    Bundle.ShippedClass shippedClass =
        createClassWithCode(
            code -> {
              code.visitMethodInsn(INVOKESTATIC, "java/lang/Math", "abs", "(I)I", false);
              code.visitMethodInsn(INVOKEVIRTUAL, NAME, "hashCode", "()I", false);
              code.visitMethodInsn(INVOKEVIRTUAL, "[I", "clone", "()Ljava/lang/Object;", false);
              code.visitFieldInsn(GETSTATIC, "java/lang/Long", "MAX_VALUE", "J");
            });
    assertThatCode(() -> verifyClasses(shippedClass)).doesNotThrowAnyException();
  }

  @Test
  void refusalNamesTheMemberTheFixAndThePath() {
    assertRefused(
        createClassWithCode(
            code -> code.visitMethodInsn(INVOKESTATIC, "java/lang/System", "exit", "(I)V", false)),
        "java.lang.System/exit is refused because it performs I/O or reaches the server's process."
            + " Do this in the client, and pass the result as an argument. Reached through: "
            + PATH);
  }

  @Test
  void refusesVarsInABundleAndInACall() {
    Bundle.BuiltInVar slurp = new Bundle.BuiltInVar("clojure.core/slurp", PATH);
    BundleVerifier verifier = new BundleVerifier();
    assertThatThrownBy(
            () ->
                verifier.verifyBundle(new Bundle(List.of(), List.of(), List.of(), List.of(slurp))))
        .hasMessageContainingAll("clojure.core/slurp", "I/O", PATH);
    assertThatThrownBy(() -> verifier.verifyVar("clojure.java.shell/sh"))
        .isInstanceOf(VerificationException.class);
  }

  @Test
  void refusesMembersReachedThroughAShippedSubclass() {
    assertRefused(
        createClassWithCode(
            code -> code.visitMethodInsn(INVOKEVIRTUAL, NAME, "wait", "()V", false)),
        "wait is refused");
    assertRefused(
        createClass(
            NAME,
            "clojure/lang/AFunction",
            writer ->
                addMethod(
                    writer,
                    "run",
                    code ->
                        code.visitFieldInsn(
                            GETFIELD,
                            NAME,
                            "__methodImplCache",
                            "Lclojure/lang/MethodImplCache;"))),
        "__methodImplCache is refused");
    assertRefused(createClass(NAME, "java/lang/Thread", writer -> {}), "extends java.lang.Thread");
  }

  @Test
  void refusesWritesToSharedFields() {
    assertRefused(
        createClassWithCode(code -> code.visitFieldInsn(PUTSTATIC, NAME, "count", "I")),
        "static field app.Update/count");
    assertRefused(
        createClassWithCode(
            code ->
                code.visitFieldInsn(
                    PUTFIELD, "clojure/lang/Ratio", "numerator", "Ljava/math/BigInteger;")),
        "Ratio/numerator");
  }

  @Test
  void refusesMethodHandlesToRefusedMembers() {
    Handle metafactory =
        new Handle(
            H_INVOKESTATIC, "java/lang/invoke/LambdaMetafactory", "metafactory", "()V", false);
    assertRefused(
        createClassWithCode(code -> code.visitInvokeDynamicInsn("run", "()V", metafactory, EXIT)),
        "System/exit");
    assertRefused(
        createClassWithCode(code -> code.visitInvokeDynamicInsn("run", "()V", EXIT)),
        "System/exit");
    assertRefused(createClassWithCode(code -> code.visitLdcInsn(EXIT)), "method handle");
  }

  @Test
  void refusesCodeThatWouldRunOutsideTheLimits() {
    assertRefused(
        createClass(NAME, OBJECT, writer -> addMethod(writer, "<clinit>", code -> {})),
        "static initializer");
    assertRefused(
        createClass(NAME, OBJECT, writer -> addMethod(writer, "finalize", code -> {})),
        "finalizer");
    assertRefused(
        createClass(
            NAME, OBJECT, writer -> writer.visitMethod(ACC_NATIVE, "run", "()V", null, null)),
        "native");
    assertRefused(createClass("lockstep/sandbox/guard/Guard", OBJECT, writer -> {}), "reserved");
    assertRefused(
        createClassWithCode(
            code -> {
              Label handler = new Label();
              Label start = new Label();
              Label end = new Label();
              code.visitTryCatchBlock(start, end, handler, null);
              for (Label label : List.of(handler, start, end)) {
                code.visitLabel(label);
                code.visitInsn(NOP);
              }
            }),
        "handler precedes");
  }

  @Test
  void refusesAClassUnderAnotherNameOrTwice() {
    Bundle.ShippedClass shippedClass = createClass(NAME, OBJECT, writer -> {});
    assertRefused(new Bundle.ShippedClass("app.Other", PATH, shippedClass.bytes()), "malformed");
    assertThatThrownBy(() -> verifyClasses(shippedClass, shippedClass))
        .hasMessageContaining("twice");
  }

  @Test
  void everyListedClassExists() throws ClassNotFoundException {
    for (String name : MemberAllowlist.getClassNames()) {
      if (!name.equals("java.lang.MatchException") || Runtime.version().feature() >= 21) {
        assertThat(Class.forName(name, false, getClass().getClassLoader())).isNotNull();
      }
    }
  }

  @Test
  void mutatedClassFilesAreAcceptedOrRefusedCleanly() throws IOException {
    List<byte[]> classFiles =
        List.of(
            readWithoutInitializer("clojure/core$partition"),
            readWithoutInitializer("clojure/core/Eduction"),
            readWithoutInitializer("clojure/string$trim"),
            readWithoutInitializer("lockstep/protocol/NodeAddress"));
    Random random = new Random(1);
    int acceptedCount = 0;
    int runCount = 40_000;
    for (int run = 0; run < runCount; run++) {
      byte[] original = classFiles.get(random.nextInt(classFiles.size()));
      byte[] mutated =
          Arrays.copyOf(
              original,
              random.nextInt(20) == 0 ? random.nextInt(original.length) + 1 : original.length);
      for (int count = random.nextInt(3); count >= 0; count--) {
        mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
      }
      String name = new ClassReader(original).getClassName().replace('/', '.');
      try {
        verifyClasses(new Bundle.ShippedClass(name, PATH, mutated));
        acceptedCount++;
      } catch (VerificationException e) {
        assertThat(e).as("run %d", run).hasMessageFindingMatch(PATH + "( \\(at .*\\))?$");
      }
    }
    assertThat(acceptedCount).isBetween(runCount / 100, runCount - runCount / 100);
  }

  private static byte[] readWithoutInitializer(String internalName) throws IOException {
    ClassNode node = new ClassNode();
    try (InputStream input = ClassLoader.getSystemResourceAsStream(internalName + ".class")) {
      new ClassReader(input).accept(node, 0);
    }
    node.methods.removeIf(method -> method.name.equals("<clinit>"));
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return writer.toByteArray();
  }

  private static void assertRefused(Bundle.ShippedClass shippedClass, String expectedText) {
    assertThatThrownBy(() -> verifyClasses(shippedClass))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining(expectedText);
  }

  private static void verifyClasses(Bundle.ShippedClass... classes) {
    new BundleVerifier()
        .verifyBundle(new Bundle(List.of(classes), List.of(), List.of(), List.of()));
  }

  private static Bundle.ShippedClass createClassWithCode(Consumer<MethodVisitor> writeCode) {
    return createClass(NAME, OBJECT, writer -> addMethod(writer, "run", writeCode));
  }

  private static Bundle.ShippedClass createClass(
      String name, String superName, Consumer<ClassWriter> writeMembers) {
    ClassWriter writer = new ClassWriter(0);
    writer.visit(V17, ACC_PUBLIC | ACC_ABSTRACT, name, null, superName, null);
    writeMembers.accept(writer);
    return new Bundle.ShippedClass(name.replace('/', '.'), PATH, writer.toByteArray());
  }

  private static void addMethod(
      ClassWriter writer, String name, Consumer<MethodVisitor> writeCode) {
    MethodVisitor code = writer.visitMethod(ACC_STATIC, name, "()V", null, null);
    writeCode.accept(code);
    code.visitInsn(RETURN);
    code.visitMaxs(4, 4);
  }
}
