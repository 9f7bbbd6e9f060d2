package lockstep.function;

import clojure.lang.DynamicClassLoader;
import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Collections;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;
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

  private static byte @Nullable [] readResource(Class<?> type) throws IOException {
    try (InputStream input = type.getResourceAsStream("/" + getResourceName(type))) {
      return input == null ? null : input.readAllBytes();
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
        Instrumentation found = findInstrumentation();
        String diagnostic = "";
        if (found == null) {
          diagnostic = loadAgent();
          found = findInstrumentation();
        }
        if (found == null) {
          throw new IOException(diagnostic.strip());
        }
        found.addTransformer(TRANSFORMER, true);
        instrumentation = found;
      } catch (IOException | JMException | JMRuntimeException | ReflectiveOperationException e) {
        throw new UnencodableValueException(
            "cannot read the code of a function that was compiled in this process, because the JVM"
                + " refused to load an agent ("
                + e.getMessage()
                + "); start the JVM with -javaagent:PATH/lockstep-common.jar, or compile ahead of"
                + " time",
            e);
      }
    }
    return instrumentation;
  }

  private static @Nullable Instrumentation findInstrumentation()
      throws ReflectiveOperationException {
    try {
      Class<?> agent = ClassLoader.getSystemClassLoader().loadClass(Agent.class.getName());
      return (Instrumentation) agent.getMethod("getInstrumentation").invoke(null);
    } catch (ClassNotFoundException e) {
      return null;
    }
  }

  /** Loads the agent from a temporary jar, and returns the output of the diagnostic command. */
  private static String loadAgent() throws IOException, JMException {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Agent-Class", Agent.class.getName());
    attributes.putValue("Can-Retransform-Classes", "true");
    Path jar = Files.createTempFile("lockstep-agent", ".jar");
    try {
      try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
        output.putNextEntry(new JarEntry(getResourceName(Agent.class)));
        output.write(readClassFile(Agent.class));
      }
      String diagnostic = invokeAgentLoad(jar);
      holdJarOpen(jar);
      return diagnostic;
    } finally {
      // Windows cannot delete an open file.
      if (!jar.toFile().delete()) {
        jar.toFile().deleteOnExit();
      }
    }
  }

  /**
   * The JVM has appended {@code jar} to the class path, which opens its entries lazily. Opening it
   * there and in the cache of {@code jar:} URLs keeps it readable after its deletion, and keeps a
   * later file of the same name off the class path.
   */
  private static void holdJarOpen(Path jar) throws IOException {
    for (URL url : Collections.list(ClassLoader.getSystemResources(JarFile.MANIFEST_NAME))) {
      if (url.getPath().contains(jar.getFileName() + "!")) {
        url.openStream().close();
      }
    }
  }

  private static String invokeAgentLoad(Path jar) throws JMException {
    return String.valueOf(
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "jvmtiAgentLoad",
                new Object[] {new String[] {"\"" + jar + "\""}},
                new String[] {String[].class.getName()}));
  }
}
