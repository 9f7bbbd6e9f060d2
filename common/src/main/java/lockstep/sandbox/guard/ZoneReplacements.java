package lockstep.sandbox.guard;

import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.sql.Time;
import java.sql.Timestamp;
import java.text.SimpleDateFormat;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Locale;
import java.util.MissingFormatArgumentException;
import java.util.TimeZone;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lockstep.protocol.CallerLocale;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the allowed methods that read the default time zone, so that they use the caller's.
 * Where only the JDK can apply a zone to a {@link Date}, a run is refused unless both are the same.
 *
 * <p>Those cases are creating a {@code Date} or an SQL date from fields or from a string, and
 * printing a {@code Date} inside a Java collection, an {@code Optional}, an {@code
 * AtomicReference}, an {@code AssertionError}, a Java record or a Java string concatenation. Here,
 * {@code toString} of a {@code java.sql.Date} prints all digits of a year above 9999, where the JDK
 * prints four.
 */
@SuppressWarnings("JavaUtilDate")
public final class ZoneReplacements {
  private static final String SQL_DATE = "java.sql.Date";
  private static final String TIME = "java.sql.Time";
  private static final String TIMESTAMP = "java.sql.Timestamp";
  private static final Pattern FORMAT_SPECIFIER =
      Pattern.compile(
          "%(?:(?<index>0*[1-9]\\d{0,8})\\$)?(?<options>[-#+ ,(<.\\d]*)(?<conversion>[tT]?[a-zA-Z%])");

  private ZoneReplacements() {}

  @Replacement(owners = "java.time.ZoneId", method = "systemDefault")
  public static ZoneId getZone() {
    CallerLocale caller = RunEnvironment.getCurrent().getLocale();
    return caller == null
        ? ZoneId.systemDefault()
        : ZoneId.of(caller.timeZoneId(), ZoneId.SHORT_IDS);
  }

  private static TimeZone getTimeZone() {
    CallerLocale caller = RunEnvironment.getCurrent().getLocale();
    // A ZoneId has no name for a short id such as EST, but it throws for an unknown id.
    return caller != null && ZoneId.SHORT_IDS.containsKey(caller.timeZoneId())
        ? TimeZone.getTimeZone(caller.timeZoneId())
        : TimeZone.getTimeZone(getZone());
  }

  private static boolean hasOwnZone() {
    CallerLocale caller = RunEnvironment.getCurrent().getLocale();
    return caller == null
        || caller.timeZoneId().equals(TimeZone.getDefault().getID())
        || getZone().normalized().equals(ZoneId.systemDefault().normalized());
  }

  private static SandboxError refuseOperation(String operation) {
    return Guard.refuse(
        operation
            + " is refused because it would use the server's time zone, "
            + TimeZone.getDefault().getID()
            + ", and not the caller's, "
            + getZone()
            + ". Use java.time instead.");
  }

  @Precheck(
      owners = {"java.util.Date", SQL_DATE, TIME, TIMESTAMP},
      methods = {"<init>", "valueOf"})
  public static void checkParsing(String text) {
    if (!hasOwnZone()) {
      throw refuseOperation("Parsing a java.util.Date or an SQL date");
    }
  }

  @Precheck(
      owners = {"java.util.Date", SQL_DATE, TIME, TIMESTAMP},
      methods = "<init>")
  public static void checkConstructor(int firstField) {
    if (!hasOwnZone()) {
      throw refuseOperation("Creating a java.util.Date or an SQL date from its fields");
    }
  }

  /** Accompanies each conversion of {@code value} to a string that the JDK performs. */
  @Precheck(owners = "java.lang.AssertionError", methods = "<init>", isExactArity = true)
  public static void checkPrinted(@Nullable Object value) {
    if (printsDate(value) && !hasOwnZone()) {
      throw refuseOperation(
          "Printing a java.util.Date inside a Java collection, record, concatenation or other JDK object");
    }
  }

  private static boolean printsDate(@Nullable Object value) {
    return IdentityGuards.reachesObject(
        value,
        part ->
            part instanceof Date
                || (part instanceof AtomicReference<?> reference && printsDate(reference.get())));
  }

  /** Precedes the implicit {@code toString} of {@code record}. */
  public static void checkPrintedRecord(Record record) throws ReflectiveOperationException {
    if (!hasOwnZone()) {
      for (RecordComponent component : record.getClass().getRecordComponents()) {
        Field field = record.getClass().getDeclaredField(component.getName());
        field.setAccessible(true);
        checkPrinted(field.get(record));
      }
    }
  }

  /** As {@link String#format}. Each specifier gets an argument of its own, in the caller's zone. */
  static String formatText(
      @Nullable Locale locale, String format, @Nullable Object @Nullable [] arguments) {
    if (arguments == null
        || Arrays.stream(arguments)
            .noneMatch(value -> value instanceof Long || printsDate(value))) {
      return String.format(locale, format, arguments);
    }
    List<@Nullable Object> converted = new ArrayList<>();
    StringBuilder sequentialFormat = new StringBuilder();
    int index = -1;
    int nextIndex = 0;
    Matcher specifier = FORMAT_SPECIFIER.matcher(format);
    while (specifier.find()) {
      String conversion = specifier.group("conversion");
      String options = specifier.group("options");
      if (conversion.equals("%") || conversion.equals("n")) {
        continue;
      } else if (!options.contains("<")) {
        String position = specifier.group("index");
        index = position == null ? nextIndex++ : Integer.parseInt(position) - 1;
      }
      if (index < 0 || index >= arguments.length) {
        throw new MissingFormatArgumentException(specifier.group());
      }
      converted.add(convertArgument(locale, conversion, arguments[index]));
      specifier.appendReplacement(sequentialFormat, "%" + options.replace("<", "") + conversion);
    }
    return String.format(
        locale, specifier.appendTail(sequentialFormat).toString(), converted.toArray());
  }

  private static @Nullable Object convertArgument(
      @Nullable Locale locale, String conversion, @Nullable Object argument) {
    if (conversion.length() == 2 && (argument instanceof Date || argument instanceof Long)) {
      Calendar calendar = Calendar.getInstance(getTimeZone(), locale == null ? Locale.US : locale);
      calendar.setTimeInMillis(argument instanceof Date date ? date.getTime() : (Long) argument);
      return calendar;
    } else if (conversion.equalsIgnoreCase("s")) {
      if (argument instanceof Date) {
        return RepeatableIdentity.formatObject(argument);
      }
      checkPrinted(argument);
    }
    return argument;
  }

  /** Returns what the {@code toString} of {@code date} returns in the caller. */
  static String formatDate(Date date) {
    String pattern = "EEE MMM dd HH:mm:ss zzz y";
    String fraction = "";
    if (date instanceof Timestamp) {
      pattern = "yyyy-MM-dd HH:mm:ss";
      fraction = date.toString().substring(date.toString().lastIndexOf('.'));
    } else if (date instanceof Time) {
      pattern = "HH:mm:ss";
    } else if (date instanceof java.sql.Date) {
      pattern = "yyyy-MM-dd";
    }
    SimpleDateFormat format = new SimpleDateFormat(pattern, Locale.US);
    format.setTimeZone(getTimeZone());
    return format.format(date) + fraction;
  }

  /** Uses the calendar of {@link Date}, which differs from java.time's for old dates. */
  private static LocalDateTime convertToLocal(Date date) {
    Calendar calendar = new GregorianCalendar(getTimeZone(), Locale.US);
    calendar.setTimeInMillis(date.getTime());
    return LocalDateTime.of(
        calendar.get(Calendar.YEAR),
        calendar.get(Calendar.MONTH) + 1,
        calendar.get(Calendar.DAY_OF_MONTH),
        calendar.get(Calendar.HOUR_OF_DAY),
        calendar.get(Calendar.MINUTE),
        calendar.get(Calendar.SECOND));
  }

  private static long convertToMillis(LocalDateTime time) {
    Calendar calendar = new GregorianCalendar(getTimeZone(), Locale.US);
    calendar.clear();
    calendar.set(
        time.getYear(),
        time.getMonthValue() - 1,
        time.getDayOfMonth(),
        time.getHour(),
        time.getMinute(),
        time.getSecond());
    return calendar.getTimeInMillis();
  }

  @Replacement(owners = SQL_DATE, method = "toLocalDate")
  public static LocalDate toLocalDate(java.sql.Date date) {
    return convertToLocal(date).toLocalDate();
  }

  @Replacement(owners = TIME, method = "toLocalTime")
  public static LocalTime toLocalTime(Time time) {
    return convertToLocal(time).toLocalTime();
  }

  @Replacement(owners = TIMESTAMP, method = "toLocalDateTime")
  public static LocalDateTime toLocalDateTime(Timestamp timestamp) {
    return convertToLocal(timestamp).withNano(timestamp.getNanos());
  }

  @Replacement(owners = SQL_DATE, method = "valueOf")
  public static java.sql.Date createSqlDate(LocalDate date) {
    return new java.sql.Date(convertToMillis(date.atStartOfDay()));
  }

  @Replacement(owners = TIME, method = "valueOf")
  public static Time createTime(LocalTime time) {
    return new Time(convertToMillis(time.atDate(LocalDate.EPOCH)));
  }

  @Replacement(owners = TIMESTAMP, method = "valueOf")
  @SuppressWarnings("JavaLocalDateTimeGetNano")
  public static Timestamp createTimestamp(LocalDateTime time) {
    Timestamp timestamp = new Timestamp(convertToMillis(time));
    timestamp.setNanos(time.getNano());
    return timestamp;
  }
}
