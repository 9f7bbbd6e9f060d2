package lockstep.function;

import static java.lang.Integer.parseInt;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.FormatStyle;
import java.time.format.SignStyle;
import java.time.format.TextStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rebuilds a {@link DateTimeFormatter} from its {@code toString}, the only view of its parts. */
final class FormatterParser {
  /** Two apostrophes also separate adjacent literals, so they are an escape only within a word. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "'(?<literal>(?:[^']|(?<=\\p{L})''(?=\\p{L}))*+)'"
              + "|(?<name>\\w+)\\((?<arguments>(?:[^()]|\\([^()]*\\))*+)\\)|[()\\[\\]]");

  private FormatterParser() {}

  /** Throws a {@link RuntimeException} if {@code description} has an unknown part. */
  static DateTimeFormatter parseDescription(String description) {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder();
    Matcher token = TOKEN.matcher(description);
    for (int index = 0; index < description.length(); index = token.end()) {
      if (!token.region(index, description.length()).lookingAt()) {
        throw new IllegalArgumentException("unknown part " + description.substring(index));
      }
      String literal = token.group("literal");
      if (literal != null) {
        builder.appendLiteral(literal.isEmpty() ? "'" : literal.replace("''", "'"));
      } else if (token.group("name") != null) {
        appendPart(builder, token.group("name"), token.group("arguments").split(",", -1));
      } else if (token.group().equals("[")) {
        builder.optionalStart();
      } else if (token.group().equals("]")) {
        builder.optionalEnd();
      }
    }
    return builder.toFormatter();
  }

  private static void appendPart(
      DateTimeFormatterBuilder builder, String name, String[] arguments) {
    String first = arguments[0];
    switch (name) {
      case "Value" -> appendValue(builder, arguments);
      case "ReducedValue" -> {
        int width = parseInt(arguments[1]);
        int maxWidth = parseInt(arguments[2]);
        if (arguments[3].contains("-")) {
          builder.appendValueReduced(
              parseField(first), width, maxWidth, LocalDate.parse(arguments[3]));
        } else {
          builder.appendValueReduced(parseField(first), width, maxWidth, parseInt(arguments[3]));
        }
      }
      case "Fraction" ->
          builder.appendFraction(
              parseField(first),
              parseInt(arguments[1]),
              parseInt(arguments[2]),
              arguments.length > 3);
      case "Text" ->
          builder.appendText(
              parseField(first),
              arguments.length > 1 ? TextStyle.valueOf(arguments[1]) : TextStyle.FULL);
      case "DayPeriod" -> builder.appendDayPeriodText(TextStyle.valueOf(first));
      case "Offset" -> builder.appendOffset(first, arguments[1].replace("'", ""));
      case "LocalizedOffset" -> builder.appendLocalizedOffset(TextStyle.valueOf(first));
      case "ZoneText" -> builder.appendZoneText(TextStyle.valueOf(first));
      case "ZoneId" -> builder.appendZoneId();
      case "ZoneRegionId" -> builder.appendZoneRegionId();
      case "ZoneOrOffsetId" -> builder.appendZoneOrOffsetId();
      case "Instant" -> builder.appendInstant();
      case "Localized" -> appendLocalized(builder, arguments);
      default -> appendSetting(builder, name + "(" + first + ")");
    }
  }

  private static void appendSetting(DateTimeFormatterBuilder builder, String setting) {
    switch (setting) {
      case "ParseCaseSensitive(true)" -> builder.parseCaseSensitive();
      case "ParseCaseSensitive(false)" -> builder.parseCaseInsensitive();
      case "ParseStrict(true)" -> builder.parseStrict();
      case "ParseStrict(false)" -> builder.parseLenient();
      default -> throw new IllegalArgumentException("unknown part " + setting);
    }
  }

  private static void appendValue(DateTimeFormatterBuilder builder, String[] arguments) {
    TemporalField field = parseField(arguments[0]);
    switch (arguments.length) {
      case 1 -> builder.appendValue(field);
      case 2 -> builder.appendValue(field, parseInt(arguments[1]));
      default ->
          builder.appendValue(
              field,
              parseInt(arguments[1]),
              parseInt(arguments[2]),
              SignStyle.valueOf(arguments[3]));
    }
  }

  private static void appendLocalized(DateTimeFormatterBuilder builder, String[] arguments) {
    switch (arguments[0]) {
      case "WeekBasedYear" -> builder.appendPattern("Y".repeat(countLetters(arguments)));
      case "ReducedValue(WeekBasedYear" -> builder.appendPattern("YY");
      case "WeekOfWeekBasedYear" -> builder.appendPattern("w".repeat(countLetters(arguments)));
      case "WeekOfMonth" -> builder.appendPattern("W");
      case "DayOfWeek" -> builder.appendPattern("e".repeat(countLetters(arguments)));
      default -> builder.appendLocalized(parseStyle(arguments[0]), parseStyle(arguments[1]));
    }
  }

  private static int countLetters(String[] arguments) {
    return arguments.length > 1 ? Byte.parseByte(arguments[1]) : 1;
  }

  private static @Nullable FormatStyle parseStyle(String name) {
    return name.isEmpty() ? null : FormatStyle.valueOf(name);
  }

  private static TemporalField parseField(String name) {
    return Stream.concat(
            Stream.of(ChronoField.values()),
            Stream.of(
                IsoFields.DAY_OF_QUARTER,
                IsoFields.QUARTER_OF_YEAR,
                IsoFields.WEEK_BASED_YEAR,
                IsoFields.WEEK_OF_WEEK_BASED_YEAR))
        .filter(field -> field.toString().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown field " + name));
  }
}
