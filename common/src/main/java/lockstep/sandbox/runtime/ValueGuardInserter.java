package lockstep.sandbox.runtime;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lockstep.function.Bundle;
import lockstep.sandbox.guard.SharedDataGuards;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Inserts the calls of {@link ValueGuards} and {@link SharedDataGuards} into the classes of one
 * bundle, without branches.
 */
final class ValueGuardInserter {

  /** The methods of Clojure's {@code Reflector} that {@link ValueGuards} has too. */
  private static final Set<String> REFLECTIVE_CALLS =
      Set.of(
          "invokeInstanceMethod(Ljava/lang/Object;Ljava/lang/String;[Ljava/lang/Object;)Ljava/lang/Object;",
          "invokeNoArgInstanceMember(Ljava/lang/Object;Ljava/lang/String;Z)Ljava/lang/Object;");

  /** The internal names of the types to which a cast of a substitute value can fail wrongly. */
  private final Set<String> guardedCastTypes =
      new HashSet<>(Set.of("java/lang/Comparable", "java/lang/Enum", "java/lang/Record"));

  private final Set<String> enumNames = new HashSet<>();

  private final boolean hasPlaceholders;

  ValueGuardInserter(Bundle bundle, boolean hasPlaceholders) {
    this.hasPlaceholders = hasPlaceholders;
    for (Bundle.ShippedClass shipped : bundle.classes()) {
      ClassReader reader = new ClassReader(shipped.bytes());
      if ("java/lang/Record".equals(reader.getSuperName())
          || (reader.getAccess() & (Opcodes.ACC_ENUM | Opcodes.ACC_INTERFACE)) != 0
          || List.of(reader.getInterfaces()).contains("clojure/lang/IRecord")) {
        guardedCastTypes.add(reader.getClassName());
      }
      if ((reader.getAccess() & Opcodes.ACC_ENUM) != 0) {
        enumNames.add(reader.getClassName());
      }
    }
  }

  byte[] insertGuards(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    boolean isClojureCode = reader.getSuperName().startsWith("clojure/lang/");
    ClassWriter writer = new ClassWriter(0);
    ClassVisitor visitor =
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return new MethodInserter(
                super.visitMethod(access, name, descriptor, signature, exceptions), isClojureCode);
          }
        };
    reader.accept(visitor, 0);
    return writer.toByteArray();
  }

  private final class MethodInserter extends MethodVisitor {
    /**
     * Clojure's compiler stores only into new arrays, so often that checks could overflow a method.
     */
    private final boolean isClojureCode;

    MethodInserter(MethodVisitor next, boolean isClojureCode) {
      super(Opcodes.ASM9, next);
      this.isClojureCode = isClojureCode;
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
      if (opcode == Opcodes.INSTANCEOF
          || (opcode == Opcodes.CHECKCAST && guardedCastTypes.contains(type))) {
        super.visitInsn(Opcodes.DUP);
        guardTypeTest(Type.getObjectType(type));
      }
      if (opcode == Opcodes.INSTANCEOF && hasPlaceholders) {
        super.visitInsn(Opcodes.DUP);
        super.visitTypeInsn(opcode, type);
        super.visitLdcInsn(type.replace('/', '.'));
        callGuard(
            ValueGuards.class, "checkInstanceTest", "(Ljava/lang/Object;ZLjava/lang/String;)Z");
        return;
      }
      super.visitTypeInsn(opcode, type);
    }

    @Override
    public void visitInvokeDynamicInsn(
        String name, String descriptor, Handle bootstrap, Object... arguments) {
      if (bootstrap.getOwner().equals("java/lang/runtime/SwitchBootstraps")
          && descriptor.startsWith("(L")) {
        for (Object label : arguments) {
          if (label instanceof Type type) {
            // The selector of a pattern switch is below the index of the first label to test.
            super.visitInsn(Opcodes.DUP2);
            super.visitInsn(Opcodes.POP);
            guardTypeTest(type);
          }
        }
      }
      super.visitInvokeDynamicInsn(name, descriptor, bootstrap, arguments);
    }

    /** Pops the tested value. */
    private void guardTypeTest(Type type) {
      super.visitLdcInsn(type);
      callGuard(ValueGuards.class, "checkTypeTest", "(Ljava/lang/Object;Ljava/lang/Class;)V");
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      boolean isReflective =
          owner.equals("clojure/lang/Reflector") && REFLECTIVE_CALLS.contains(name + descriptor);
      super.visitMethodInsn(
          opcode,
          isReflective ? Type.getInternalName(ValueGuards.class) : owner,
          name,
          descriptor,
          isInterface);
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      if (opcode == Opcodes.PUTFIELD && enumNames.contains(owner)) {
        super.visitLdcInsn(owner.replace('/', '.') + "/" + name);
        callGuard(SharedDataGuards.class, "refuseEnumWrite", "(Ljava/lang/String;)V");
      }
      super.visitFieldInsn(opcode, owner, name, descriptor);
    }

    @Override
    public void visitInsn(int opcode) {
      if (!isClojureCode && opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
        copyStoredArray(opcode == Opcodes.LASTORE || opcode == Opcodes.DASTORE);
        callGuard(SharedDataGuards.class, "checkWrite", "(Ljava/lang/Object;)V");
      }
      super.visitInsn(opcode);
    }

    /** Pushes the array that is below an index and a value on the stack. */
    private void copyStoredArray(boolean isWideValue) {
      super.visitInsn(isWideValue ? Opcodes.DUP2_X2 : Opcodes.DUP2_X1);
      super.visitInsn(Opcodes.POP2);
      super.visitInsn(isWideValue ? Opcodes.DUP2_X2 : Opcodes.DUP_X2);
      if (isWideValue) {
        super.visitInsn(Opcodes.POP);
      }
    }

    private void callGuard(Class<?> owner, String name, String descriptor) {
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, Type.getInternalName(owner), name, descriptor, false);
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
      super.visitMaxs(maxStack + 2, maxLocals);
    }
  }
}
