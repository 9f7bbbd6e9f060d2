package lockstep.function;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.chrono.Chronology;
import java.time.format.DateTimeFormatter;
import java.time.format.DecimalStyle;
import java.time.format.ResolverStyle;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import lockstep.value.UnencodableValueException;

/**
 * Ships a {@link DateTimeFormatter}, which exposes no pattern, as its description and settings. The
 * description omits some details, so a formatter is refused unless its copy prints the same.
 */
final class Formatters {
  private static final int MAX_DESCRIPTION_LENGTH = 4096;

  /** Covers every month, day of the month, weekday and hour, and each length of a fraction. */
  private static final List<ZonedDateTime> SAMPLES =
      IntStream.range(0, 366)
          .mapToObj(
              index ->
                  ZonedDateTime.of(
                          2024,
                          1,
                          1,
                          index % 24,
                          index % 60,
                          index % 59,
                          index % 10 == 9 ? 0 : (int) Math.pow(10, index % 10),
                          ZoneId.of("Europe/Paris"))
                      .plusDays(index))
          .toList();

  private static final Map<DateTimeFormatter, Substitute> SUBSTITUTES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private Formatters() {}

  static Substitute getSubstitute(DateTimeFormatter formatter) {
    return SUBSTITUTES.computeIfAbsent(formatter, Formatters::createSubstitute);
  }

  private static Substitute createSubstitute(DateTimeFormatter formatter) {
    DecimalStyle style = formatter.getDecimalStyle();
    Chronology chronology = formatter.getChronology();
    List<?> arguments =
        Arrays.asList(
            formatter.toString(),
            formatter.getLocale(),
            formatter.getZone(),
            chronology == null ? null : chronology.getId(),
            formatter.getResolverStyle().name(),
            new String(
                new char[] {
                  style.getZeroDigit(),
                  style.getPositiveSign(),
                  style.getNegativeSign(),
                  style.getDecimalSeparator()
                }));
    if (formatter.getResolverFields() != null || !hasEquivalentCopy(formatter, arguments)) {
      throw new UnencodableValueException(
          "cannot encode the DateTimeFormatter "
              + formatter
              + ": it has a part that cannot be copied, such as a default value, padding or custom text; create it inside the function");
    }
    return new Substitute(Substitute.Kind.FORMATTER, arguments);
  }

  private static boolean hasEquivalentCopy(DateTimeFormatter formatter, List<?> arguments) {
    DateTimeFormatter copy;
    try {
      copy = createFormatter(arguments);
    } catch (RuntimeException unknownPart) {
      return false;
    }
    return SAMPLES.stream()
        .allMatch(sample -> formatSample(formatter, sample).equals(formatSample(copy, sample)));
  }

  private static String formatSample(DateTimeFormatter formatter, ZonedDateTime sample) {
    try {
      return formatter.format(sample);
    } catch (DateTimeException e) {
      return e.toString();
    }
  }

  static DateTimeFormatter createFormatter(List<?> arguments) {
    String description = (String) arguments.get(0);
    if (description.length() > MAX_DESCRIPTION_LENGTH) {
      throw new IllegalArgumentException(
          "a formatter's description exceeds " + MAX_DESCRIPTION_LENGTH + " characters");
    }
    String symbols = (String) arguments.get(5);
    // This is the one constant with custom text.
    DateTimeFormatter base =
        description.equals(DateTimeFormatter.RFC_1123_DATE_TIME.toString())
            ? DateTimeFormatter.RFC_1123_DATE_TIME
            : FormatterParser.parseDescription(description);
    return base.withLocale((Locale) arguments.get(1))
        .withZone((ZoneId) arguments.get(2))
        .withChronology(arguments.get(3) instanceof String id ? Chronology.of(id) : null)
        .withResolverStyle(ResolverStyle.valueOf((String) arguments.get(4)))
        .withDecimalStyle(
            DecimalStyle.STANDARD
                .withZeroDigit(symbols.charAt(0))
                .withPositiveSign(symbols.charAt(1))
                .withNegativeSign(symbols.charAt(2))
                .withDecimalSeparator(symbols.charAt(3)));
  }
}
