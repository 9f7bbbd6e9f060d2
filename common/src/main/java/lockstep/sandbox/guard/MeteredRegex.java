package lockstep.sandbox.guard;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Replaces the JDK methods that start a regular expression match, so that reading a character is a
 * step. Each public method has the name and the operands of the method that it replaces.
 */
public final class MeteredRegex {
  static final List<String> OWNERS =
      List.of("java/lang/String", "java/util/regex/Matcher", "java/util/regex/Pattern");

  private MeteredRegex() {}

  public static Matcher matcher(Pattern pattern, CharSequence input) {
    return pattern.matcher(new MeteredInput(input.toString()));
  }

  public static Matcher reset(Matcher matcher, CharSequence input) {
    return matcher.reset(new MeteredInput(input.toString()));
  }

  public static boolean matches(String regex, CharSequence input) {
    return matcher(compilePattern(regex), input).matches();
  }

  public static boolean matches(String input, String regex) {
    return matcher(compilePattern(regex), input).matches();
  }

  public static String replaceAll(String input, String regex, String replacement) {
    return matcher(compilePattern(regex), input).replaceAll(replacement);
  }

  public static String replaceFirst(String input, String regex, String replacement) {
    return matcher(compilePattern(regex), input).replaceFirst(replacement);
  }

  public static String[] split(Pattern pattern, CharSequence input, int limit) {
    return pattern.split(new MeteredInput(input.toString()), limit);
  }

  public static String[] split(Pattern pattern, CharSequence input) {
    return split(pattern, input, 0);
  }

  public static String[] split(String input, String regex, int limit) {
    return split(compilePattern(regex), input, limit);
  }

  public static String[] split(String input, String regex) {
    return split(input, regex, 0);
  }

  private static Pattern compilePattern(String regex) {
    StringGuards.checkPattern(regex);
    return Pattern.compile(regex);
  }

  private record MeteredInput(String text) implements CharSequence {
    @Override
    public int length() {
      return text.length();
    }

    @Override
    public char charAt(int index) {
      Guard.step();
      return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
