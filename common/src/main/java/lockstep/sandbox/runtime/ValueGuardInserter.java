package lockstep.sandbox.runtime;

import java.util.HashSet;
import java.util.Set;
import lockstep.function.Bundle;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Inserts the calls of {@link ValueGuards} into the classes of one bundle, without branches. */
final class ValueGuardInserter {
  private static final String GUARDS = Type.getInternalName(ValueGuards.class);

  /** The internal names of the bundle's Java records. */
  private final Set<String> recordNames = new HashSet<>();

  ValueGuardInserter(Bundle bundle) {
    for (Bundle.ShippedClass shipped : bundle.classes()) {
      ClassReader reader = new ClassReader(shipped.bytes());
      if ("java/lang/Record".equals(reader.getSuperName())) {
        recordNames.add(reader.getClassName());
      }
    }
  }

  byte[] insertGuards(byte[] classFile) {
    ClassWriter writer = new ClassWriter(0);
    ClassVisitor visitor =
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return new MethodInserter(
                super.visitMethod(access, name, descriptor, signature, exceptions));
          }
        };
    new ClassReader(classFile).accept(visitor, 0);
    return writer.toByteArray();
  }

  private final class MethodInserter extends MethodVisitor {
    MethodInserter(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
      if ((opcode == Opcodes.INSTANCEOF || opcode == Opcodes.CHECKCAST)
          && recordNames.contains(type)) {
        super.visitInsn(Opcodes.DUP);
        super.visitLdcInsn(type.replace('/', '.'));
        callGuard("checkRecordVersion", "(Ljava/lang/Object;Ljava/lang/String;)V");
      }
      super.visitTypeInsn(opcode, type);
    }

    private void callGuard(String name, String descriptor) {
      super.visitMethodInsn(Opcodes.INVOKESTATIC, GUARDS, name, descriptor, false);
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
      super.visitMaxs(maxStack + 2, maxLocals);
    }
  }
}
