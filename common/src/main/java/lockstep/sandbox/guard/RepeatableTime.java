package lockstep.sandbox.guard;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.concurrent.TimeUnit;

/**
 * Replaces the allowed sources of time with the clock of {@link RunEnvironment}.
 *
 * <p>A further run gets the readings of the earlier runs, in order, and then new ones. {@code
 * nanoTime} counts from the epoch.
 */
@SuppressWarnings("JavaTimeDefaultTimeZone") // As in the replaced methods.
public final class RepeatableTime {
  private static final String CLOCK = "java.time.Clock";

  private RepeatableTime() {}

  @Replacement(owners = "java.lang.System", method = "nanoTime")
  public static long readNanos() {
    return RunEnvironment.getCurrent().readClock();
  }

  @Replacement(owners = "java.lang.System", method = "currentTimeMillis")
  public static long readMillis() {
    return TimeUnit.NANOSECONDS.toMillis(readNanos());
  }

  @Replacement(owners = "java.util.Date", method = "<init>")
  public static long readDateMillis() {
    return readMillis();
  }

  @Replacement(owners = "java.time.Instant", method = "now")
  public static Instant readInstant() {
    return Instant.ofEpochSecond(0, readNanos());
  }

  @Replacement(owners = CLOCK, method = "system")
  public static Clock createClock(ZoneId zone) {
    return new RunClock(zone);
  }

  @Replacement(owners = CLOCK, method = "systemUTC")
  public static Clock createUtcClock() {
    return createClock(ZoneOffset.UTC);
  }

  @Replacement(owners = CLOCK, method = "systemDefaultZone")
  public static Clock createDefaultClock() {
    return createClock(ZoneReplacements.getZone());
  }

  @Replacement(owners = CLOCK, method = "tickMillis")
  public static Clock createMillisClock(ZoneId zone) {
    return Clock.tick(createClock(zone), Duration.ofMillis(1));
  }

  @Replacement(owners = CLOCK, method = "tickSeconds")
  public static Clock createSecondsClock(ZoneId zone) {
    return Clock.tick(createClock(zone), Duration.ofSeconds(1));
  }

  @Replacement(owners = CLOCK, method = "tickMinutes")
  public static Clock createMinutesClock(ZoneId zone) {
    return Clock.tick(createClock(zone), Duration.ofMinutes(1));
  }

  @Replacement(owners = "java.time.LocalDate", method = "now")
  public static LocalDate readLocalDate() {
    return LocalDate.now(createDefaultClock());
  }

  @Replacement(owners = "java.time.LocalDate", method = "now")
  public static LocalDate readLocalDate(ZoneId zone) {
    return LocalDate.now(createClock(zone));
  }

  @Replacement(owners = "java.time.LocalDateTime", method = "now")
  public static LocalDateTime readLocalDateTime() {
    return LocalDateTime.now(createDefaultClock());
  }

  @Replacement(owners = "java.time.LocalDateTime", method = "now")
  public static LocalDateTime readLocalDateTime(ZoneId zone) {
    return LocalDateTime.now(createClock(zone));
  }

  @Replacement(owners = "java.time.LocalTime", method = "now")
  public static LocalTime readLocalTime() {
    return LocalTime.now(createDefaultClock());
  }

  @Replacement(owners = "java.time.LocalTime", method = "now")
  public static LocalTime readLocalTime(ZoneId zone) {
    return LocalTime.now(createClock(zone));
  }

  @Replacement(owners = "java.time.MonthDay", method = "now")
  public static MonthDay readMonthDay() {
    return MonthDay.now(createDefaultClock());
  }

  @Replacement(owners = "java.time.MonthDay", method = "now")
  public static MonthDay readMonthDay(ZoneId zone) {
    return MonthDay.now(createClock(zone));
  }

  @Replacement(owners = "java.time.OffsetDateTime", method = "now")
  public static OffsetDateTime readOffsetDateTime() {
    return OffsetDateTime.now(createDefaultClock());
  }

  @Replacement(owners = "java.time.OffsetDateTime", method = "now")
  public static OffsetDateTime readOffsetDateTime(ZoneId zone) {
    return OffsetDateTime.now(createClock(zone));
  }

  @Replacement(owners = "java.time.OffsetTime", method = "now")
  public static OffsetTime readOffsetTime() {
    return OffsetTime.now(createDefaultClock());
  }

  @Replacement(owners = "java.time.OffsetTime", method = "now")
  public static OffsetTime readOffsetTime(ZoneId zone) {
    return OffsetTime.now(createClock(zone));
  }

  @Replacement(owners = "java.time.Year", method = "now")
  public static Year readYear() {
    return Year.now(createDefaultClock());
  }

  @Replacement(owners = "java.time.Year", method = "now")
  public static Year readYear(ZoneId zone) {
    return Year.now(createClock(zone));
  }

  @Replacement(owners = "java.time.YearMonth", method = "now")
  public static YearMonth readYearMonth() {
    return YearMonth.now(createDefaultClock());
  }

  @Replacement(owners = "java.time.YearMonth", method = "now")
  public static YearMonth readYearMonth(ZoneId zone) {
    return YearMonth.now(createClock(zone));
  }

  @Replacement(owners = "java.time.ZonedDateTime", method = "now")
  public static ZonedDateTime readZonedDateTime() {
    return ZonedDateTime.now(createDefaultClock());
  }

  @Replacement(owners = "java.time.ZonedDateTime", method = "now")
  public static ZonedDateTime readZonedDateTime(ZoneId zone) {
    return ZonedDateTime.now(createClock(zone));
  }

  /** Public, so that interop without type hints can call it. */
  public static final class RunClock extends Clock {
    private final ZoneId zone;

    private RunClock(ZoneId zone) {
      this.zone = zone;
    }

    @Override
    public ZoneId getZone() {
      return zone;
    }

    @Override
    public Clock withZone(ZoneId newZone) {
      return new RunClock(newZone);
    }

    @Override
    public Instant instant() {
      return readInstant();
    }
  }
}
