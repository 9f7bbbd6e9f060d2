package lockstep.function.verifier;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lockstep.function.Bundle;
import lockstep.function.CodeVerifier;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/**
 * Checks a bundle against the allowlists, and throws only {@link VerificationException}. Type
 * safety is left to the JVM's own verifier, which runs when a server loads the classes.
 */
public final class BundleVerifier implements CodeVerifier {
  public static final int MAX_CLASS_COUNT = 4096;

  @Override
  public void verifyVar(String name) {
    VarAllowlist.requireAllowed(name, "");
  }

  @Override
  public void verifyBundle(Bundle bundle) {
    for (Bundle.BuiltInVar builtInVar : bundle.builtInVars()) {
      VarAllowlist.requireAllowed(builtInVar.name(), builtInVar.path());
    }
    List<Bundle.ShippedClass> shippedClasses = bundle.classes();
    if (shippedClasses.size() > MAX_CLASS_COUNT) {
      throw new VerificationException(
          "",
          "The function reaches %d classes, and the limit is %d. Make it depend on less code."
              .formatted(shippedClasses.size(), MAX_CLASS_COUNT));
    }
    Map<String, ClassNode> classesByName = new LinkedHashMap<>();
    for (Bundle.ShippedClass shippedClass : shippedClasses) {
      ClassNode node = parseClass(shippedClass);
      if (classesByName.put(node.name, node) != null) {
        throw createMalformedClassException(shippedClass, "the bundle holds it twice");
      }
    }
    int classIndex = 0;
    for (ClassNode node : classesByName.values()) {
      Bundle.ShippedClass shippedClass = shippedClasses.get(classIndex++);
      try {
        new ClassVerifier(classesByName, node, shippedClass.path(), shippedClass.bytes())
            .verifyClass();
      } catch (VerificationException e) {
        throw e;
      } catch (RuntimeException e) {
        // ASM accepts invalid constant pool references, and yields null names for them.
        throw createMalformedClassException(shippedClass, e.toString());
      }
    }
  }

  private static ClassNode parseClass(Bundle.ShippedClass shippedClass) {
    ClassNode node = new ClassNode();
    try {
      ClassReader reader = new BoundedClassReader(shippedClass.bytes());
      reader.accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    } catch (RuntimeException | StackOverflowError e) {
      throw createMalformedClassException(shippedClass, e.toString());
    }
    if (node.name == null || !node.name.replace('/', '.').equals(shippedClass.name())) {
      throw createMalformedClassException(shippedClass, "it declares the name " + node.name);
    }
    return node;
  }

  private static VerificationException createMalformedClassException(
      Bundle.ShippedClass shippedClass, String cause) {
    return new VerificationException(
        shippedClass.path(),
        "The class file of " + shippedClass.name() + " is malformed (" + cause + ").");
  }

  /** Checks the length of an unknown attribute, which ASM allocates before reading it. */
  private static final class BoundedClassReader extends ClassReader {
    private final int classFileLength;

    BoundedClassReader(byte[] classFile) {
      super(classFile);
      classFileLength = classFile.length;
    }

    @Override
    public byte[] readBytes(int offset, int length) {
      Objects.checkFromIndexSize(offset, length, classFileLength);
      return super.readBytes(offset, length);
    }
  }
}
