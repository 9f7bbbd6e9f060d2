package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * A change to one production source file that breaks a protocol rule.
 *
 * @param className the class to change, without the leading {@code lockstep.}
 * @param original source text that occurs once in the file; white space does not matter
 * @param needsContention whether only a run of {@code simulate contention} without faults shows it
 */
record PlantedBug(
    String description,
    String className,
    String original,
    String replacement,
    boolean needsContention) {
  PlantedBug(String description, String className, String original, String replacement) {
    this(description, className, original, replacement, false);
  }

  private static final List<String> MODULES = List.of("common", "client", "server");
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  /** Compiles a changed copy of the source file into {@code outputDirectory}. */
  void compileInto(Path outputDirectory) throws IOException {
    Path sourceFile = findSourceFile();
    String source = Files.readString(sourceFile);
    Matcher matcher =
        Pattern.compile(
                TOKEN
                    .matcher(original)
                    .results()
                    .map(MatchResult::group)
                    .map(Pattern::quote)
                    .collect(Collectors.joining("\\s*")))
            .matcher(source);
    assertThat(matcher.results().count())
        .as("occurrences of \"%s\" in %s", original, sourceFile)
        .isOne();
    Path copy = outputDirectory.resolve(sourceFile.getFileName());
    Files.writeString(copy, matcher.replaceFirst(Matcher.quoteReplacement(replacement)));

    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                messages,
                messages,
                "-proc:none",
                "-d",
                outputDirectory.toString(),
                copy.toString());
    assertThat(exitCode).as("exit code of javac: %s", messages).isZero();
  }

  private Path findSourceFile() {
    String relativePath = "src/main/java/lockstep/" + className.replace('.', '/') + ".java";
    return MODULES.stream()
        .map(module -> Path.of("..", module, relativePath))
        .filter(Files::exists)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no module has " + relativePath));
  }

  @Override
  public String toString() {
    return description;
  }
}
