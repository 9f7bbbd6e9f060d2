package lockstep.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;

/** One version of an application with the main class {@code App}, which runs in its own JVM. */
record JavaProgram(Path sourceFile, Path classDirectory) {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  /**
   * Compiles {@code members} and {@code statements}, which can use {@code client} and {@code
   * arguments}.
   */
  static JavaProgram compileProgram(Path directory, String members, String statements)
      throws IOException {
    Path sourceFile = Files.createDirectories(directory).resolve("App.java");
    Files.writeString(
        sourceFile,
        """
        import java.nio.file.*;
        import java.util.*;
        import lockstep.client.*;
        import lockstep.handle.*;
        public class App {
          %s
          public static void main(String[] arguments) throws Exception {
            try (LockstepClient client = LockstepClient.connect(arguments[0])) { %s }
          }
        }
        """
            .formatted(members, statements));
    Path classDirectory = directory.resolve("classes");
    runTool(
        "javac",
        "-proc:none",
        "-cp",
        CLASS_PATH,
        "-d",
        classDirectory.toString(),
        sourceFile.toString());
    return new JavaProgram(sourceFile, classDirectory);
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  Path createJar() {
    Path jar = sourceFile.resolveSibling("app.jar");
    runTool("jar", "--create", "--file", jar.toString(), "-C", classDirectory.toString(), ".");
    return jar;
  }

  String runClasses(String... arguments) throws IOException, InterruptedException {
    return runJava(classDirectory, "App", arguments);
  }

  /** Returns the standard output of {@code main}, which is a class name or a source file. */
  static String runJava(Path classPathEntry, String main, String... arguments)
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(
            List.of(
                java, "-Xmx256m", "-cp", CLASS_PATH + File.pathSeparator + classPathEntry, main));
    command.addAll(List.of(arguments));
    Path output = classPathEntry.resolveSibling("output.txt");
    Path errors = classPathEntry.resolveSibling("errors.txt");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(errors)).isZero();
      return Files.readString(output).strip();
    } finally {
      process.destroyForcibly();
    }
  }
}
