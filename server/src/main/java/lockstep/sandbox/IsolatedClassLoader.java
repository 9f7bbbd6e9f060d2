package lockstep.sandbox;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import lockstep.sandbox.guard.Instrumenter;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/**
 * Loads an instrumented copy of Clojure, and a plain copy of the Lockstep classes that use Clojure.
 * The rest of the class path, such as an application in the same JVM, is not visible through it.
 */
final class IsolatedClassLoader extends ClassLoader {
  /** Classes that have no reference to Clojure, and are the same on both sides. */
  private static final List<String> SHARED_PREFIXES =
      List.of(
          "lockstep.evaluation.",
          "lockstep.protocol.",
          "lockstep.sandbox.guard.",
          "lockstep.wire.",
          "org.jspecify.",
          "org.objectweb.asm.");

  private static final List<String> ISOLATED_PREFIXES =
      List.of(
          "clojure.",
          "lockstep.function.",
          "lockstep.handle.",
          "lockstep.sandbox.runtime.",
          "lockstep.sandbox.transaction.",
          "lockstep.value.");

  /** Clojure's compiler and readers, which no allowed function calls with input of its choice. */
  private static final List<String> UNREACHABLE_PREFIXES =
      List.of(
          "clojure.asm.",
          "clojure.core.server",
          "clojure.java.",
          "clojure.lang.Compiler",
          "clojure.lang.EdnReader",
          "clojure.lang.LispReader");

  private static final int CONSTANT_CLASS_TAG = 7;

  static {
    registerAsParallelCapable();
  }

  private final ClassLoader classPath = IsolatedClassLoader.class.getClassLoader();
  private final Queue<String> referencedClassNames = new ConcurrentLinkedQueue<>();

  IsolatedClassLoader() {
    super("lockstep-sandbox", getPlatformClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (startsWithAny(name, SHARED_PREFIXES)) {
      return classPath.loadClass(name);
    }
    if (!startsWithAny(name, ISOLATED_PREFIXES)) {
      return getParent().loadClass(name);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    byte[] classFile;
    try (InputStream input =
        classPath.getResourceAsStream(name.replace('.', '/').concat(".class"))) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      classFile = input.readAllBytes();
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
    if (isReachableClojureClass(name)) {
      recordReferencedClasses(classFile);
      classFile = Instrumenter.instrumentBuiltInClass(classFile);
    }
    return defineClass(name, classFile, 0, classFile.length);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    return startsWithAny(name.replace('/', '.'), ISOLATED_PREFIXES)
        ? classPath.getResource(name)
        : null;
  }

  /**
   * Initializes the Clojure classes that the loaded ones refer to, transitively. A class that a
   * call initialized could be left unusable by a stack overflow, and would delay that call.
   */
  void initializeReferencedClasses() throws ClassNotFoundException {
    String name;
    while ((name = referencedClassNames.poll()) != null) {
      Class.forName(name, true, this);
    }
  }

  private void recordReferencedClasses(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    char[] buffer = new char[reader.getMaxStringLength()];
    for (int index = 1; index < reader.getItemCount(); index++) {
      int offset = reader.getItem(index);
      if (offset > 0 && reader.readByte(offset - 1) == CONSTANT_CLASS_TAG) {
        String name = reader.readUTF8(offset, buffer).replace('/', '.');
        if (isReachableClojureClass(name)) {
          referencedClassNames.add(name);
        }
      }
    }
  }

  private static boolean isReachableClojureClass(String name) {
    return name.startsWith("clojure.") && !startsWithAny(name, UNREACHABLE_PREFIXES);
  }

  private static boolean startsWithAny(String name, List<String> prefixes) {
    for (String prefix : prefixes) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }
}
