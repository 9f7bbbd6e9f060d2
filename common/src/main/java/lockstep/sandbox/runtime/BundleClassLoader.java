package lockstep.sandbox.runtime;

import java.util.HashMap;
import java.util.Map;
import lockstep.function.Bundle;
import lockstep.function.verifier.VerificationException;
import lockstep.sandbox.guard.Instrumenter;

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
        Instrumenter.instrumentShippedClass(guardInserter.insertGuards(shippedClass.bytes()));
    Class<?> defined = defineClass(name, classFile, 0, classFile.length);
    undefinedClasses.remove(name);
    return defined;
  }
}
