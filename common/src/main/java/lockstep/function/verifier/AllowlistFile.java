package lockstep.function.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** Reads the resources that hold the allowlists. */
final class AllowlistFile {
  private AllowlistFile() {}

  /** Returns the entries of {@code resourceName}, without comments and with lines joined. */
  static List<String> readEntries(String resourceName) {
    try (InputStream input =
        requireNonNull(AllowlistFile.class.getResourceAsStream(resourceName), resourceName)) {
      return new String(input.readAllBytes(), UTF_8)
          .replaceAll("\\R +", " ")
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the words of {@code entry} before its colon. */
  static List<String> getKeys(String entry) {
    return List.of(entry.substring(0, entry.indexOf(": ")).split(" "));
  }

  /** Returns the words of {@code entry} after its colon. */
  static List<String> getValues(String entry) {
    return List.of(entry.substring(entry.indexOf(": ") + 2).split(" "));
  }
}
