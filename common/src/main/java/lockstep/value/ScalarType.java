package lockstep.value;

import clojure.lang.BigInt;
import clojure.lang.Ratio;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.Charset;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.WeekFields;
import java.util.Collections;
import java.util.Currency;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The encodings of the types that hold no other values and have no tag of their own. */
@SuppressWarnings("JavaUtilDate")
final class ScalarType<T> {
  /** Hashing a decimal takes time quadratic in its size. The limit allows 39,000 digits. */
  private static final int MAX_DECIMAL_BITS = 1 << 17;

  /** Printing an integer and compiling a pattern take superlinear time that no step limit sees. */
  private static final int MAX_INTEGER_BITS = 1 << 19;

  private static final int MAX_PATTERN_LENGTH = 1 << 15;

  private static final Pattern EMBEDDED_FLAGS = Pattern.compile("\\(\\?[a-zA-Z-]");
  private static final JdkField COMPILATION_FLAGS = JdkField.of(Pattern.class, "flags");

  /** The index of a type is part of the wire and disk formats. */
  private static final List<ScalarType<?>> TYPES =
      List.of(
          asLong(Integer.class, Integer::longValue, Math::toIntExact),
          asLong(Short.class, Short::longValue, value -> (short) value),
          asLong(Byte.class, Byte::longValue, value -> (byte) value),
          asLong(Character.class, Character::charValue, value -> (char) value),
          asLong(Float.class, Float::floatToRawIntBits, bits -> Float.intBitsToFloat((int) bits)),
          new ScalarType<>(BigInteger.class, ScalarType::writeInteger, ScalarType::readInteger),
          new ScalarType<>(
              BigInt.class,
              (output, value) -> writeInteger(output, value.toBigInteger()),
              reader -> BigInt.fromBigInteger(readInteger(reader))),
          new ScalarType<>(BigDecimal.class, ScalarType::writeDecimal, ScalarType::readDecimal),
          new ScalarType<>(Ratio.class, ScalarType::writeRatio, ScalarType::readRatio),
          new ScalarType<>(
              UUID.class,
              (output, value) -> {
                output.writeFixedLong(value.getMostSignificantBits());
                output.writeFixedLong(value.getLeastSignificantBits());
              },
              reader ->
                  new UUID(reader.getInput().readFixedLong(), reader.getInput().readFixedLong())),
          asLong(Date.class, Date::getTime, Date::new),
          asPair(Instant.class, Instant::getEpochSecond, Instant::getNano, Instant::ofEpochSecond),
          asPair(Duration.class, Duration::getSeconds, Duration::getNano, Duration::ofSeconds),
          asLong(LocalDate.class, LocalDate::toEpochDay, LocalDate::ofEpochDay),
          asLong(LocalTime.class, LocalTime::toNanoOfDay, LocalTime::ofNanoOfDay),
          asPair(
              LocalDateTime.class,
              value -> value.toLocalDate().toEpochDay(),
              value -> value.toLocalTime().toNanoOfDay(),
              (day, nanos) -> LocalDate.ofEpochDay(day).atTime(LocalTime.ofNanoOfDay(nanos))),
          asLong(Year.class, Year::getValue, year -> Year.of(Math.toIntExact(year))),
          asPair(
              YearMonth.class,
              YearMonth::getYear,
              YearMonth::getMonthValue,
              (year, month) -> YearMonth.of(Math.toIntExact(year), Math.toIntExact(month))),
          asText(MonthDay.class, MonthDay::parse),
          asText(OffsetTime.class, OffsetTime::parse),
          asText(OffsetDateTime.class, OffsetDateTime::parse),
          asText(ZonedDateTime.class, ZonedDateTime::parse),
          asText(Period.class, Period::parse),
          asText(ZoneId.class, ZoneId::of),
          asPair(
              Timestamp.class,
              Timestamp::getTime,
              Timestamp::getNanos,
              ScalarType::createTimestamp),
          new ScalarType<>(
              Pattern.class,
              ScalarType::writePattern,
              reader ->
                  Pattern.compile(
                      checkPatternLength(reader.readString()), reader.getInput().readVarInt())),
          new ScalarType<>(URI.class, ScalarType::writeUri, ScalarType::readUri),
          asText(MathContext.class, MathContext::new),
          new ScalarType<>(
              Locale.class,
              ScalarType::writeLocale,
              reader -> Locale.forLanguageTag(reader.readString())),
          asSingleton(Collections.reverseOrder()),
          asSingleton(String.CASE_INSENSITIVE_ORDER),
          asLong(java.sql.Date.class, Date::getTime, java.sql.Date::new),
          asLong(Time.class, Date::getTime, Time::new),
          asText(Currency.class, Currency::getInstance),
          asText(Charset.class, Charset::forName),
          asPair(
              WeekFields.class,
              value -> value.getFirstDayOfWeek().getValue(),
              WeekFields::getMinimalDaysInFirstWeek,
              (day, dayCount) ->
                  WeekFields.of(DayOfWeek.of(Math.toIntExact(day)), Math.toIntExact(dayCount))),
          new ScalarType<>(HexFormat.class, ScalarType::writeHexFormat, ScalarType::readHexFormat));

  private static final ClassValue<Integer> INDEXES =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          Class<?> listedType =
              Stream.<Class<?>>of(ZoneId.class, Charset.class)
                  .filter(base -> base.isAssignableFrom(type))
                  .findFirst()
                  .orElse(type);
          return TYPES.stream().<Class<?>>map(scalar -> scalar.type).toList().indexOf(listedType);
        }
      };

  private interface PairFunction<T> {
    T apply(long first, long second);
  }

  private final Class<T> type;
  private final BiConsumer<ValueOutput, T> encoder;
  private final Function<ScalarInput, T> decoder;

  private ScalarType(
      Class<T> type, BiConsumer<ValueOutput, T> encoder, Function<ScalarInput, T> decoder) {
    this.type = type;
    this.encoder = encoder;
    this.decoder = decoder;
  }

  static boolean isScalar(Class<?> type) {
    return INDEXES.get(type) >= 0;
  }

  static void writeScalar(ValueOutput output, Object value) {
    int index = INDEXES.get(value.getClass());
    output.writeHeader(Tags.SCALAR, index);
    TYPES.get(index).writeContent(output, value);
  }

  private void writeContent(ValueOutput output, Object value) {
    encoder.accept(output, type.cast(value));
  }

  static Object readScalar(ScalarInput reader) {
    int index = reader.getInput().readByte();
    if (index >= TYPES.size()) {
      throw new MalformedDataException("unknown scalar type " + index);
    }
    try {
      return TYPES.get(index).decoder.apply(reader);
    } catch (RuntimeException e) {
      throw new MalformedDataException("invalid " + TYPES.get(index).type.getName(), e);
    }
  }

  private static <T> ScalarType<T> asLong(
      Class<T> type, ToLongFunction<T> getter, LongFunction<T> factory) {
    return new ScalarType<>(
        type,
        (output, value) -> output.writeSignedLong(getter.applyAsLong(value)),
        reader -> factory.apply(reader.readSignedLong()));
  }

  private static <T> ScalarType<T> asPair(
      Class<T> type, ToLongFunction<T> first, ToLongFunction<T> second, PairFunction<T> factory) {
    return new ScalarType<>(
        type,
        (output, value) -> {
          output.writeSignedLong(first.applyAsLong(value));
          output.writeSignedLong(second.applyAsLong(value));
        },
        reader -> factory.apply(reader.readSignedLong(), reader.readSignedLong()));
  }

  private static <T> ScalarType<T> asText(Class<T> type, Function<String, T> parser) {
    return new ScalarType<>(
        type,
        (output, value) -> output.writeString(value.toString()),
        reader -> parser.apply(reader.readString()));
  }

  @SuppressWarnings("unchecked")
  private static <T> ScalarType<T> asSingleton(T instance) {
    return new ScalarType<>(
        (Class<T>) instance.getClass(), (output, value) -> {}, reader -> instance);
  }

  private static void writeInteger(ValueOutput output, BigInteger value) {
    output.writeBytes(checkBitLength(value, MAX_INTEGER_BITS).toByteArray());
  }

  private static BigInteger readInteger(ScalarInput reader) {
    return checkBitLength(new BigInteger(reader.getInput().readBytes()), MAX_INTEGER_BITS);
  }

  private static void writeDecimal(ValueOutput output, BigDecimal value) {
    writeInteger(output, checkBitLength(value.unscaledValue(), MAX_DECIMAL_BITS));
    output.writeSignedLong(value.scale());
  }

  private static BigDecimal readDecimal(ScalarInput reader) {
    return new BigDecimal(
        checkBitLength(readInteger(reader), MAX_DECIMAL_BITS),
        Math.toIntExact(reader.readSignedLong()));
  }

  private static BigInteger checkBitLength(BigInteger value, int maxBits) {
    if (value.bitLength() > maxBits) {
      throw new ValueLimitException(
          "a number of "
              + value.bitLength()
              + " bits exceeds the limit of "
              + maxBits
              + "; round it");
    }
    return value;
  }

  private static String checkPatternLength(String text) {
    if (text.length() > MAX_PATTERN_LENGTH) {
      throw new ValueLimitException(
          "a regular expression exceeds the limit of " + MAX_PATTERN_LENGTH + " characters");
    }
    return text;
  }

  private static void writeRatio(ValueOutput output, Ratio value) {
    if (value.denominator.signum() <= 0) {
      throw new UnencodableValueException(
          "cannot encode the ratio "
              + value
              + ": its denominator is not positive; create it with /");
    }
    writeInteger(output, value.numerator);
    writeInteger(output, value.denominator);
  }

  private static Ratio readRatio(ScalarInput reader) {
    Ratio ratio = new Ratio(readInteger(reader), readInteger(reader));
    if (ratio.denominator.signum() <= 0) {
      throw new IllegalArgumentException("the denominator is not positive");
    }
    return ratio;
  }

  private static Timestamp createTimestamp(long millis, long nanos) {
    Timestamp timestamp = new Timestamp(millis);
    timestamp.setNanos(Math.toIntExact(nanos));
    return timestamp;
  }

  private static void writePattern(ValueOutput output, Pattern pattern) {
    output.writeString(checkPatternLength(pattern.pattern()));
    // flags() also reflects embedded flags, as in a(?i)b, which do not apply to the whole pattern.
    boolean hasEmbeddedFlags = EMBEDDED_FLAGS.matcher(pattern.pattern()).find();
    output.writeVarLong(
        hasEmbeddedFlags ? (Integer) COMPILATION_FLAGS.getRequiredValue(pattern) : pattern.flags());
  }

  private static void writeHexFormat(ValueOutput output, HexFormat format) {
    output.writeString(format.delimiter());
    output.writeString(format.prefix());
    output.writeString(format.suffix());
    output.writeByte(format.isUpperCase() ? 1 : 0);
  }

  private static HexFormat readHexFormat(ScalarInput reader) {
    HexFormat format =
        HexFormat.ofDelimiter(reader.readString())
            .withPrefix(reader.readString())
            .withSuffix(reader.readString());
    return reader.getInput().readByte() == 0 ? format : format.withUpperCase();
  }

  /** {@code relativize}, {@code resolve} and {@code normalize} build a URI without parsing it. */
  private static void writeUri(ValueOutput output, URI uri) {
    String text = uri.toString();
    if (!uri.equals(tryParseUri(text))) {
      throw new UnencodableValueException(
          "cannot encode the URI "
              + text
              + ": its text does not parse to an equal URI; store its path as a string");
    }
    output.writeString(text);
  }

  /** Release 0.4 could write a relative path whose first segment has a colon. */
  private static URI readUri(ScalarInput reader) {
    String text = reader.readString();
    URI uri = tryParseUri(text);
    return uri != null ? uri : URI.create("./" + text);
  }

  private static @Nullable URI tryParseUri(String text) {
    try {
      return new URI(text);
    } catch (URISyntaxException e) {
      return null;
    }
  }

  private static void writeLocale(ValueOutput output, Locale locale) {
    String languageTag = locale.toLanguageTag();
    if (!Locale.forLanguageTag(languageTag).equals(locale)) {
      throw new UnencodableValueException(
          "cannot encode the locale "
              + locale
              + ": it has no equivalent language tag; create it with Locale.forLanguageTag");
    }
    output.writeString(languageTag);
  }
}
