package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * A change to a copy of one production source file.
 *
 * @param className the class to change, without the leading {@code lockstep.}
 * @param original source text that occurs once in the file; white space does not matter
 */
record SourceEdit(String className, String original, String replacement) {
  private static final List<String> MODULES = List.of("common", "client", "server");
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  /** Compiles the changed copies into {@code outputDirectory}, which must be empty. */
  static void compileEdits(List<SourceEdit> edits, Path outputDirectory) throws IOException {
    Set<String> copies = new LinkedHashSet<>();
    for (SourceEdit edit : edits) {
      copies.add(edit.editCopy(outputDirectory).toString());
    }
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-d", outputDirectory.toString()));
    arguments.addAll(copies);
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, messages, messages, arguments.toArray(String[]::new));
    assertThat(exitCode).as("exit code of javac: %s", messages).isZero();
  }

  private Path editCopy(Path outputDirectory) throws IOException {
    Path sourceFile = findSourceFile();
    Path copy = outputDirectory.resolve(sourceFile.getFileName());
    Matcher matcher =
        Pattern.compile(
                TOKEN
                    .matcher(original)
                    .results()
                    .map(MatchResult::group)
                    .map(Pattern::quote)
                    .collect(Collectors.joining("\\s*")))
            .matcher(Files.readString(Files.exists(copy) ? copy : sourceFile));
    assertThat(matcher.results().count())
        .as("occurrences of \"%s\" in %s", original, sourceFile)
        .isOne();
    return Files.writeString(copy, matcher.replaceFirst(Matcher.quoteReplacement(replacement)));
  }

  private Path findSourceFile() {
    String relativePath = "src/main/java/lockstep/" + className.replace('.', '/') + ".java";
    return MODULES.stream()
        .map(module -> Path.of("..", module, relativePath))
        .filter(Files::exists)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no module has " + relativePath));
  }
}
