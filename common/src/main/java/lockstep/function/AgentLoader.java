package lockstep.function;

import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.Instrumentation;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/** Loads {@link Agent} into this JVM. */
public final class AgentLoader {
  private AgentLoader() {}

  /**
   * Returns the instrumentation of the agent, which it loads unless the command line did.
   *
   * @throws IOException if the JVM refuses the agent
   */
  public static synchronized Instrumentation getInstrumentation() throws IOException {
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
      return found;
    } catch (JMException | JMRuntimeException | ReflectiveOperationException e) {
      throw new IOException(e.getMessage(), e);
    }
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
      String resourceName = Agent.class.getName().replace('.', '/') + ".class";
      try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest);
          InputStream classFile = Agent.class.getResourceAsStream("/" + resourceName)) {
        output.putNextEntry(new JarEntry(resourceName));
        Objects.requireNonNull(classFile, resourceName).transferTo(output);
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
