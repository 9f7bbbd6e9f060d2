package lockstep.sandbox.runtime;

import java.util.HashMap;
import java.util.Map;
import lockstep.function.Bundle;
import lockstep.function.verifier.VerificationException;
import lockstep.sandbox.guard.Instrumenter;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;

/** Defines the instrumented classes of one verified bundle. They hide the parent's classes. */
final class BundleClassLoader extends ClassLoader {
  /** Identifies the frames of shipped code in a stack trace. */
  static final String NAME = "lockstep-bundle";

  private final Map<String, Bundle.ShippedClass> undefinedClasses = new HashMap<>();

  private final ValueGuardInserter guardInserter;

  BundleClassLoader(Bundle bundle) {
    this(bundle, /* hasPlaceholders= */ false);
  }

  /** With {@code hasPlaceholders}, the code may receive a {@link LocalObjectPlaceholder}. */
  BundleClassLoader(Bundle bundle, boolean hasPlaceholders) {
    super(NAME, BundleClassLoader.class.getClassLoader());
    guardInserter = new ValueGuardInserter(bundle, hasPlaceholders);
    for (Bundle.ShippedClass shippedClass : bundle.classes()) {
      undefinedClasses.put(shippedClass.name(), shippedClass);
    }
    // Initializing a class runs the JVM's verifier, which would otherwise run during a call.
    for (Bundle.ShippedClass shippedClass : bundle.classes()) {
      try {
        Class.forName(shippedClass.name(), true, this);
      } catch (ClassNotFoundException | LinkageError | RuntimeException e) {
        throw new VerificationException(
            shippedClass.path(),
            "The server cannot load the class " + shippedClass.name() + " (" + e + ").");
      }
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    Bundle.ShippedClass shippedClass = undefinedClasses.get(name);
    if (shippedClass == null) {
      return getParent().loadClass(name);
    }
    byte[] classFile =
        Instrumenter.instrumentShippedClass(
            guardInserter.insertGuards(makePublic(shippedClass.bytes())));
    Class<?> defined = defineClass(name, classFile, 0, classFile.length);
    undefinedClasses.remove(name);
    return defined;
  }

  /** Generic records and proxies implement the bundle's interfaces from loaders of their own. */
  private static byte[] makePublic(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public void visit(
              int version,
              int access,
              String name,
              String signature,
              String superName,
              String[] interfaces) {
            super.visit(
                version, access | Opcodes.ACC_PUBLIC, name, signature, superName, interfaces);
          }

          @Override
          public void visitInnerClass(String name, String outerName, String innerName, int access) {
            int publicAccess =
                (access & ~(Opcodes.ACC_PRIVATE | Opcodes.ACC_PROTECTED)) | Opcodes.ACC_PUBLIC;
            boolean isInterface = (access & Opcodes.ACC_INTERFACE) != 0;
            super.visitInnerClass(name, outerName, innerName, isInterface ? publicAccess : access);
          }
        },
        0);
    return writer.toByteArray();
  }
}
