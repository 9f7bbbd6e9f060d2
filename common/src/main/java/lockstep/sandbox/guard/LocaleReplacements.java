package lockstep.sandbox.guard;

import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DecimalStyle;
import java.time.format.FormatStyle;
import java.util.Currency;
import java.util.Locale;
import lockstep.protocol.CallerLocale;
import org.jspecify.annotations.Nullable;

/** Replaces the allowed methods that read a default locale, so that they use the caller's. */
public final class LocaleReplacements {
  private static final String STRING = "java.lang.String";
  private static final String FORMATTER = "java.time.format.DateTimeFormatter";
  private static final String CURRENCY = "java.util.Currency";

  private LocaleReplacements() {}

  private static Locale getLocale() {
    CallerLocale caller = RunEnvironment.getCurrent().getLocale();
    return caller == null ? Locale.getDefault() : caller.locale();
  }

  private static Locale getFormatLocale() {
    CallerLocale caller = RunEnvironment.getCurrent().getLocale();
    return caller == null ? Locale.getDefault(Locale.Category.FORMAT) : caller.formatLocale();
  }

  private static Locale getDisplayLocale() {
    CallerLocale caller = RunEnvironment.getCurrent().getLocale();
    return caller == null ? Locale.getDefault(Locale.Category.DISPLAY) : caller.displayLocale();
  }

  @Replacement(owners = STRING, method = "toLowerCase")
  public static String toLowerCase(String text) {
    return text.toLowerCase(getLocale());
  }

  @Replacement(owners = STRING, method = "toUpperCase")
  public static String toUpperCase(String text) {
    return text.toUpperCase(getLocale());
  }

  @Replacement(owners = STRING, method = "format")
  public static String formatText(String format, @Nullable Object @Nullable [] arguments) {
    return formatText(getFormatLocale(), format, arguments);
  }

  @Replacement(owners = STRING, method = "format")
  public static String formatText(
      @Nullable Locale locale, String format, @Nullable Object @Nullable [] arguments) {
    return ZoneReplacements.formatText(locale, format, arguments);
  }

  @Replacement(owners = STRING, method = "formatted")
  public static String formatReceiver(String format, @Nullable Object @Nullable [] arguments) {
    return formatText(format, arguments);
  }

  @Replacement(owners = FORMATTER, method = "ofPattern")
  public static DateTimeFormatter parsePattern(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, getFormatLocale());
  }

  @Replacement(owners = FORMATTER, method = "ofLocalizedDate")
  public static DateTimeFormatter createDateFormatter(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedDate(style).withLocale(getFormatLocale());
  }

  @Replacement(owners = FORMATTER, method = "ofLocalizedTime")
  public static DateTimeFormatter createTimeFormatter(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedTime(style).withLocale(getFormatLocale());
  }

  @Replacement(owners = FORMATTER, method = "ofLocalizedDateTime")
  public static DateTimeFormatter createDateTimeFormatter(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedDateTime(style).withLocale(getFormatLocale());
  }

  @Replacement(owners = FORMATTER, method = "ofLocalizedDateTime")
  public static DateTimeFormatter createDateTimeFormatter(
      FormatStyle dateStyle, FormatStyle timeStyle) {
    return DateTimeFormatter.ofLocalizedDateTime(dateStyle, timeStyle)
        .withLocale(getFormatLocale());
  }

  /** The method exists from JDK 19 on. */
  @Replacement(owners = FORMATTER, method = "ofLocalizedPattern")
  public static DateTimeFormatter parseLocalizedPattern(String template)
      throws ReflectiveOperationException {
    Object formatter =
        DateTimeFormatter.class
            .getMethod("ofLocalizedPattern", String.class)
            .invoke(null, template);
    return ((DateTimeFormatter) formatter).withLocale(getFormatLocale());
  }

  @Replacement(owners = "java.time.format.DateTimeFormatterBuilder", method = "toFormatter")
  public static DateTimeFormatter buildFormatter(DateTimeFormatterBuilder builder) {
    return builder.toFormatter(getFormatLocale());
  }

  @Replacement(owners = "java.time.format.DecimalStyle", method = "ofDefaultLocale")
  public static DecimalStyle getDecimalStyle() {
    return DecimalStyle.of(getFormatLocale());
  }

  @Replacement(owners = CURRENCY, method = "getSymbol")
  public static String getSymbol(Currency currency) {
    return currency.getSymbol(getDisplayLocale());
  }

  @Replacement(owners = CURRENCY, method = "getDisplayName")
  public static String getDisplayName(Currency currency) {
    return currency.getDisplayName(getDisplayLocale());
  }
}
