package lockstep.server;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the paths under which files are created, which Lockstep takes literally. */
public final class LiteralPaths {
  /** The variables of shells, systemd, Kubernetes, Windows, and template and build tools. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          String.join(
              "|",
              "[$%#]?(\\{.*}|<.*>)|[$%]\\(.*|\\$\\[.*|!\\w+!|\\(\\(.*\\)\\)|\\[\\[.*]]|`.*`",
              "\\$\\w+|%(?!\\p{XDigit}{2}%)[A-Za-z_][\\w.-]*%|%[A-Za-z](?!\\p{XDigit})|@[\\w.-]+@|__[A-Z][A-Z_]*__|\\$\\{.*"));

  private LiteralPaths() {}

  /** Throws an {@link IllegalArgumentException} if {@code text} was meant to be expanded. */
  public static Path parsePath(String text) {
    Matcher placeholder = PLACEHOLDER.matcher(text);
    String unexpanded =
        text.startsWith("~") ? "~" : placeholder.find() ? placeholder.group() : null;
    if (unexpanded != null) {
      throw new IllegalArgumentException(
          unexpanded + " is not expanded; write the whole path, or a symbolic link to it");
    }
    return Path.of(text);
  }
}
