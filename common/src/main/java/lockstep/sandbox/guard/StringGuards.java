package lockstep.sandbox.guard;

import java.io.StringWriter;
import java.net.URI;
import java.util.Arrays;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Bounds the strings that JDK methods build, and the searches that they do, in one step. */
public final class StringGuards {
  private static final String STRING = "java.lang.String";
  private static final String BUILDER = "java.lang.StringBuilder";
  private static final String BUFFER = "java.lang.StringBuffer";
  private static final String URI_CLASS = "java.net.URI";

  /** Normalizing a path takes quadratic time in a loop that calls no method. */
  private static final int MAX_PATH_LENGTH = 1 << 15;

  /** Compiling a pattern takes quadratic time in the worst case. */
  private static final int MAX_PATTERN_LENGTH = 1 << 15;

  /** A search that may compare more characters than this is first run in steps. */
  private static final long MAX_UNMETERED_COMPARISONS = 1 << 26;

  private static final Pattern FORMAT_SPECIFIER =
      Pattern.compile("%(?:\\d+\\$)?[-#+ 0,(<]*+(\\d*+)\\.?(\\d*+)");

  private StringGuards() {}

  @Precheck(
      owners = {BUILDER, BUFFER, "java.io.StringWriter"},
      methods = "<init>")
  public static void checkCapacity(int capacity) {
    Guard.checkStringLength(capacity);
    Guard.countAllocation(capacity);
  }

  @Precheck(owners = "java.io.PushbackReader", methods = "<init>")
  public static void checkPushbackCapacity(Object reader, int capacity) {
    Guard.checkArrayLength(capacity, Character.BYTES);
  }

  @Precheck(
      owners = {BUILDER, BUFFER},
      methods = {"ensureCapacity", "setLength"})
  public static void checkNewLength(Object builder, int length) {
    Guard.checkStringLength(length);
    int capacity =
        builder instanceof StringBuilder stringBuilder
            ? stringBuilder.capacity()
            : ((StringBuffer) builder).capacity();
    if (length > capacity) {
      Guard.countAllocation(length);
    }
  }

  @Precheck(owners = BUILDER, methods = "append")
  public static void checkAppend(StringBuilder builder, @Nullable CharSequence text) {
    long addedLength = text == null ? 0 : text.length();
    Guard.checkStringLength(builder.length() + addedLength);
    Guard.countAllocation(addedLength);
  }

  @Precheck(
      owners = {"java.io.StringWriter", "java.io.Writer"},
      methods = {"append", "write"})
  public static void checkWrite(Object writer) {
    if (writer instanceof StringWriter stringWriter) {
      Guard.checkStringLength(stringWriter.getBuffer().length());
    }
  }

  @Precheck(owners = STRING, methods = "concat")
  public static void checkConcat(String first, String second) {
    Guard.checkStringLength((long) first.length() + second.length());
    Guard.countAllocation((long) first.length() + second.length());
  }

  @Precheck(owners = STRING, methods = "repeat")
  public static void checkRepeat(String text, int count) {
    Guard.checkStringLength((long) text.length() * count);
    Guard.countAllocation((long) text.length() * count);
  }

  @Replacement(owners = STRING, method = "join")
  public static String joinElements(CharSequence separator, CharSequence[] elements) {
    return joinElements(separator, Arrays.asList(elements));
  }

  /** Checks as it joins, because {@code elements} may allow only one iteration. */
  @Replacement(owners = STRING, method = "join")
  public static String joinElements(
      CharSequence separator, Iterable<? extends CharSequence> elements) {
    StringJoiner joiner = new StringJoiner(separator);
    for (CharSequence element : elements) {
      Guard.step();
      Guard.checkStringLength(joiner.add(element).length());
    }
    return joiner.toString();
  }

  @Precheck(owners = STRING, methods = "replace")
  public static void checkReplace(String text, CharSequence target, CharSequence replacement) {
    checkSearch(text, target);
    long growth = (long) replacement.length() - target.length();
    if (text.length() * growth > Guard.MAX_OBJECT_BYTES / Character.BYTES) {
      String targetText = target.toString();
      long length = text.length();
      int index = text.indexOf(targetText);
      while (index >= 0 && index < text.length()) {
        length += growth;
        Guard.checkStringLength(length);
        index = text.indexOf(targetText, index + Math.max(targetText.length(), 1));
      }
    }
  }

  @Precheck(
      owners = {STRING, BUILDER, BUFFER},
      methods = {"contains", "indexOf"})
  public static void checkSearch(CharSequence text, CharSequence target) {
    checkSearch(text, target, 0);
  }

  /** Visits every match, as {@code replace} does. */
  @Precheck(
      owners = {STRING, BUILDER, BUFFER},
      methods = "indexOf")
  public static void checkSearch(CharSequence text, CharSequence target, int fromIndex) {
    if (isShortSearch(text, target)) {
      return;
    }
    String searched = text.toString();
    String targetText = target.toString();
    int lastIndex = searched.length() - targetText.length();
    for (int index = Math.max(fromIndex, 0); index <= lastIndex; index++) {
      Guard.step();
      if (searched.startsWith(targetText, index)) {
        index += targetText.length() - 1;
      }
    }
  }

  @Precheck(
      owners = {STRING, BUILDER, BUFFER},
      methods = "lastIndexOf")
  public static void checkBackwardSearch(CharSequence text, CharSequence target) {
    checkBackwardSearch(text, target, text.length());
  }

  /** The JDK compares each candidate from its end, so its worst input differs from indexOf's. */
  @Precheck(
      owners = {STRING, BUILDER, BUFFER},
      methods = "lastIndexOf")
  public static void checkBackwardSearch(CharSequence text, CharSequence target, int fromIndex) {
    if (isShortSearch(text, target)) {
      return;
    }
    for (int index = Math.min(fromIndex, text.length() - target.length()); index >= 0; index--) {
      Guard.step();
      int offset = target.length() - 1;
      while (offset >= 0 && text.charAt(index + offset) == target.charAt(offset)) {
        offset--;
      }
      if (offset < 0) {
        return;
      }
    }
  }

  private static boolean isShortSearch(CharSequence text, CharSequence target) {
    return (long) text.length() * target.length() <= MAX_UNMETERED_COMPARISONS;
  }

  @Precheck(
      owners = URI_CLASS,
      methods = {"normalize", "relativize", "resolve"})
  public static void checkPath(URI uri) {
    String path = uri.getRawPath();
    if (path != null && path.length() > MAX_PATH_LENGTH) {
      throw Guard.exceedLimit("A URI path", path.length(), MAX_PATH_LENGTH, "characters");
    }
  }

  @Precheck(
      owners = URI_CLASS,
      methods = {"relativize", "resolve"})
  public static void checkOtherPath(URI base, Object other) {
    checkPath(other instanceof URI uri ? uri : URI.create(other.toString()));
  }

  @Precheck(owners = STRING, methods = "format")
  public static void checkFormat(Locale locale, String format, Object[] arguments) {
    checkFormat(format, arguments);
  }

  @Precheck(
      owners = STRING,
      methods = {"format", "formatted"})
  public static void checkFormat(String format, @Nullable Object @Nullable [] arguments) {
    long longestLength = 0;
    long totalLength = 0;
    for (Object argument : arguments == null ? new Object[0] : arguments) {
      NumberGuards.checkPrinted(argument);
      long length = argument instanceof CharSequence text ? text.length() : 0;
      longestLength = Math.max(longestLength, length);
      totalLength += length;
    }
    Matcher specifier = FORMAT_SPECIFIER.matcher(format);
    while (specifier.find()) {
      boolean repeatsArgument = specifier.group().contains("$") || specifier.group().contains("<");
      totalLength += parseWidth(specifier.group(1)) + parseWidth(specifier.group(2));
      totalLength += repeatsArgument ? longestLength : 0;
      Guard.checkStringLength(totalLength);
    }
  }

  private static long parseWidth(String digits) {
    return digits.isEmpty() ? 0 : (long) Math.min(Double.parseDouble(digits), Integer.MAX_VALUE);
  }

  @Precheck(owners = "java.util.regex.Pattern", methods = "compile")
  public static void checkPattern(String regex) {
    if (regex.length() > MAX_PATTERN_LENGTH) {
      throw Guard.exceedLimit(
          "A regular expression", regex.length(), MAX_PATTERN_LENGTH, "characters");
    }
  }
}
