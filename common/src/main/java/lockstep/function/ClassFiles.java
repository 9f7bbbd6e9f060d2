package lockstep.function;

import clojure.lang.DynamicClassLoader;
import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.net.URL;
import java.security.ProtectionDomain;
import lockstep.value.UnencodableValueException;
import org.jspecify.annotations.Nullable;

/** Reads the class file of a loaded class, from its class loader or else through {@link Agent}. */
final class ClassFiles {
  /** Copies the requested class file, then aborts the redefinition, which would take 27 ms. */
  private static final class CopyingTransformer implements ClassFileTransformer {
    private volatile @Nullable Class<?> requestedType;
    private volatile @Nullable Thread requestingThread;
    private volatile byte @Nullable [] classFile;

    @Override
    public byte @Nullable [] transform(
        ClassLoader loader, String name, Class<?> type, ProtectionDomain domain, byte[] bytes) {
      if (type == null || type != requestedType || Thread.currentThread() != requestingThread) {
        return null;
      }
      classFile = bytes.clone();
      return new byte[Long.BYTES];
    }
  }

  private static final CopyingTransformer TRANSFORMER = new CopyingTransformer();
  private static @Nullable Instrumentation instrumentation;

  private ClassFiles() {}

  static byte[] readClassFile(Class<?> type) {
    try {
      byte[] bytes =
          type.getClassLoader() instanceof DynamicClassLoader ? null : readResource(type);
      return bytes != null ? bytes : retransformClass(type);
    } catch (IOException | UnmodifiableClassException e) {
      throw new UnencodableValueException("cannot read the class file of " + type.getName(), e);
    }
  }

  /** Returns null if there is no class file, or if it may not be the one that the JVM loaded. */
  private static byte @Nullable [] readResource(Class<?> type) throws IOException {
    String name = "/" + getResourceName(type);
    URL resource = type.getResource(name);
    if (resource != null && ClassPathFiles.mayBeReplaced(resource)) {
      return null;
    }
    try (InputStream input = type.getResourceAsStream(name)) {
      byte[] bytes = input == null ? null : input.readAllBytes();
      return resource != null && ClassPathFiles.mayBeReplaced(resource) ? null : bytes;
    }
  }

  private static String getResourceName(Class<?> type) {
    return type.getName().replace('.', '/') + ".class";
  }

  private static synchronized byte[] retransformClass(Class<?> type)
      throws IOException, UnmodifiableClassException {
    Instrumentation loaded = loadInstrumentation();
    TRANSFORMER.classFile = null;
    TRANSFORMER.requestedType = type;
    TRANSFORMER.requestingThread = Thread.currentThread();
    try {
      loaded.retransformClasses(type);
    } catch (ClassFormatError expected) {
      // The transformer returned an invalid class file on purpose.
    } finally {
      TRANSFORMER.requestedType = null;
      TRANSFORMER.requestingThread = null;
    }
    byte[] classFile = TRANSFORMER.classFile;
    if (classFile == null) {
      throw new IOException("the JVM did not pass the class to the transformer");
    }
    return classFile;
  }

  /** Loads the agent and reads one class through it, which initializes the JVM's side. */
  static void warmUpAgent() {
    try {
      retransformClass(Agent.class);
    } catch (IOException | UnmodifiableClassException e) {
      throw new UnencodableValueException("cannot read a class file through the agent", e);
    }
  }

  /** Returns the instrumentation of the agent, which it loads unless the command line did. */
  private static Instrumentation loadInstrumentation() {
    if (instrumentation == null) {
      try {
        Instrumentation found = AgentLoader.getInstrumentation();
        found.addTransformer(TRANSFORMER, true);
        instrumentation = found;
      } catch (IOException e) {
        throw new UnencodableValueException(
            "cannot read the code of a function that was compiled in this process or whose file has changed since the process started, because the JVM"
                + " refused to load an agent ("
                + e.getMessage()
                + "); start the JVM with -javaagent:PATH/lockstep-common.jar, or compile ahead of"
                + " time and restart",
            e);
      }
    }
    return instrumentation;
  }
}
