package lockstep.sandbox;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import lockstep.protocol.Call;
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
          "lockstep.memory.",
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

  /**
   * Clojure's compiler and code reader, which no allowed function calls with input of its choice.
   */
  private static final List<String> UNREACHABLE_PREFIXES =
      List.of(
          "clojure.asm.",
          "clojure.core.server",
          "clojure.java.",
          "clojure.lang.Compiler",
          "clojure.lang.LispReader");

  /** The codec tells Lockstep's classes from shipped ones in the same package by code source. */
  private static final ProtectionDomain COMMON_DOMAIN = Call.class.getProtectionDomain();

  private static final int CONSTANT_CLASS_TAG = 7;

  /** Stands for a class file that has been taken for definition, and need not be kept. */
  private static final FutureTask<byte[]> TAKEN = new FutureTask<>(() -> new byte[0]);

  static {
    registerAsParallelCapable();
  }

  private final ClassLoader classPath = IsolatedClassLoader.class.getClassLoader();
  private final Queue<String> referencedClassNames = new ConcurrentLinkedQueue<>();

  /** Reading and instrumenting take longer than loading, so other threads do them ahead. */
  private final Map<String, FutureTask<byte[]>> classFileTasks = new ConcurrentHashMap<>();

  private IsolatedClassLoader() {
    super("lockstep-sandbox", getPlatformClassLoader());
  }

  /**
   * Initializes the class {@code className} in a new loader, on a background thread, and calls its
   * static method {@code warmUp}.
   */
  static CompletableFuture<Class<?>> startLoading(String className) {
    CompletableFuture<Class<?>> result = new CompletableFuture<>();
    Thread thread =
        new Thread(() -> initializeRuntime(className, result), "lockstep-sandbox-initialization");
    thread.setDaemon(true);
    thread.start();
    return result;
  }

  private static void initializeRuntime(String className, CompletableFuture<Class<?>> result) {
    try {
      IsolatedClassLoader loader = new IsolatedClassLoader();
      // Clojure finds its namespaces through the context class loader.
      Thread.currentThread().setContextClassLoader(loader);
      Class<?> type = Class.forName(className, true, loader);
      type.getMethod("warmUp").invoke(null);
      result.complete(type);
      loader.initializeReferencedClasses();
    } catch (ReflectiveOperationException | RuntimeException | Error e) {
      result.completeExceptionally(e);
      throw new IllegalStateException("cannot initialize the sandbox", e);
    }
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
    FutureTask<byte[]> task = classFileTasks.put(name, TAKEN);
    if (task == null || task == TAKEN) {
      task = new FutureTask<>(() -> prepareClassFile(name));
    }
    task.run();
    try {
      byte[] classFile = task.get();
      return defineClass(name, classFile, 0, classFile.length, COMMON_DOMAIN);
    } catch (ExecutionException e) {
      // The JVM would remember a missing class for good, but retries after a stack overflow.
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new ClassNotFoundException(name, e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] prepareClassFile(String name) throws IOException {
    String resourceName = name.replace('.', '/').concat(".class");
    byte[] classFile;
    try (InputStream input = classPath.getResourceAsStream(resourceName)) {
      if (input == null) {
        throw new FileNotFoundException(resourceName);
      }
      classFile = input.readAllBytes();
    }
    if (startsWithAny(name, UNREACHABLE_PREFIXES)) {
      return classFile;
    }
    ClassReader reader = new ClassReader(classFile);
    prefetchReferencedClasses(reader);
    // A namespace's __init class runs only while the namespace loads.
    return name.startsWith("clojure.") && !name.endsWith("__init")
        ? Instrumenter.instrumentBuiltInClass(reader)
        : classFile;
  }

  @Override
  protected @Nullable URL findResource(String name) {
    return startsWithAny(name.replace('/', '.'), ISOLATED_PREFIXES)
        ? classPath.getResource(name)
        : null;
  }

  /**
   * Initializes the classes that the loaded ones refer to, transitively. A class that a call
   * initialized could be left unusable by a stack overflow, and would delay that call.
   */
  void initializeReferencedClasses() throws ClassNotFoundException {
    String name;
    while ((name = referencedClassNames.poll()) != null) {
      Class.forName(name, true, this);
    }
  }

  private void prefetchReferencedClasses(ClassReader reader) {
    char[] buffer = new char[reader.getMaxStringLength()];
    for (int index = 1; index < reader.getItemCount(); index++) {
      int offset = reader.getItem(index);
      if (offset > 0 && reader.readByte(offset - 1) == CONSTANT_CLASS_TAG) {
        String name = reader.readUTF8(offset, buffer).replace('/', '.');
        if (isPreloaded(name)) {
          prefetchClass(name);
        }
      }
    }
  }

  private void prefetchClass(String name) {
    FutureTask<byte[]> task = new FutureTask<>(() -> prepareClassFile(name));
    if (classFileTasks.putIfAbsent(name, task) == null) {
      referencedClassNames.add(name);
      ForkJoinPool.commonPool().execute(task);
    }
  }

  private static boolean isPreloaded(String name) {
    // Most of lockstep.function is the client's part, whose initializers must not run here.
    return startsWithAny(name, ISOLATED_PREFIXES)
        && !startsWithAny(name, UNREACHABLE_PREFIXES)
        && !name.startsWith("lockstep.function.");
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
