package lockstep.server;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lockstep.protocol.ObjectName;

/** Parsers of configuration values. The message of each error says what is expected. */
public final class ValueParsers {
  private static final Pattern SIZE =
      Pattern.compile("(\\d{1,7})\\s*(KiB|MiB|GiB)", Pattern.CASE_INSENSITIVE);
  private static final List<String> SIZE_UNITS = List.of("kib", "mib", "gib");
  private static final long MAX_DURATION_MILLIS = Duration.ofDays(1).toMillis();

  private ValueParsers() {}

  static Function<String, Long> createLongParser(long minimum, long maximum) {
    return text -> {
      long value = text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
      if (value < minimum || value > maximum) {
        throw new IllegalArgumentException(
            "expected an integer from " + minimum + " to " + maximum);
      }
      return value;
    };
  }

  static Function<String, Integer> createIntParser(int minimum, int maximum) {
    return createLongParser(minimum, maximum).andThen(Long::intValue);
  }

  static Function<String, Duration> createMillisParser(long minimum) {
    return createLongParser(minimum, MAX_DURATION_MILLIS).andThen(Duration::ofMillis);
  }

  /** Returns a parser of byte counts such as {@code 64MiB}, with bounds in the same notation. */
  public static Function<String, Long> createSizeParser(String minimum, String maximum) {
    return text -> {
      long byteCount = parseSize(text);
      if (byteCount < parseSize(minimum) || byteCount > parseSize(maximum)) {
        throw new IllegalArgumentException(
            "expected a size from " + minimum + " to " + maximum + ", in KiB, MiB or GiB");
      }
      return byteCount;
    };
  }

  /** Returns -1 if {@code text} is not a size. */
  private static long parseSize(String text) {
    Matcher matcher = SIZE.matcher(text);
    if (!matcher.matches()) {
      return -1;
    }
    int exponent = SIZE_UNITS.indexOf(matcher.group(2).toLowerCase(Locale.ROOT)) + 1;
    return Long.parseLong(matcher.group(1)) << (10 * exponent);
  }

  static boolean parseBoolean(String text) {
    if (!text.matches("(?i)true|false")) {
      throw new IllegalArgumentException("expected true or false");
    }
    return Boolean.parseBoolean(text);
  }

  /** Parses a name that ignores case. */
  static String parseName(String text) {
    if (!text.matches("[\\w.-]{1,64}")) {
      throw new IllegalArgumentException("expected 1 to 64 ASCII letters, digits, '.', '_' or '-'");
    }
    return text.toLowerCase(Locale.ROOT);
  }

  /** Parses object names, and prefixes that end in {@code *}, separated by commas. */
  static List<String> parseNamePatterns(String text) {
    List<String> patterns =
        Stream.of(text.split(","))
            .map(String::strip)
            .filter(pattern -> !pattern.isEmpty())
            .toList();
    for (String pattern : patterns) {
      if (pattern.lastIndexOf('*', pattern.length() - 2) >= 0) {
        throw new IllegalArgumentException(
            "expected names separated by commas, each with * at most at its end");
      }
      var unused = ObjectName.of(pattern);
    }
    return patterns;
  }
}
