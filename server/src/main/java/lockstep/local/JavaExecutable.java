package lockstep.local;

import java.nio.file.Path;

/** The launcher of the running JVM, for child processes. */
public final class JavaExecutable {
  public static final String PATH =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  private JavaExecutable() {}
}
