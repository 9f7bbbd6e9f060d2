package lockstep.cli;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes users' text safe to print. */
final class TerminalText {
  private static final Pattern CONTROL =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069]");

  private TerminalText() {}

  /** Replaces the characters that a terminal would act on by their escape sequences. */
  static String escapeControls(String text) {
    return CONTROL
        .matcher(text)
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04x".formatted((int) match.group().charAt(0))));
  }
}
