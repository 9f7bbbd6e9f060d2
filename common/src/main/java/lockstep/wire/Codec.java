package lockstep.wire;

/**
 * Converts values of one type to and from bytes.
 *
 * <p>{@link #of} derives a codec from a declaration, so the declaration is the format:
 *
 * <ul>
 *   <li>a record is its components in order;
 *   <li>a sealed interface is the {@link Tag} of the implementing record, then the record;
 *   <li>{@code int}, {@code long} and enum ordinals are variable-length integers;
 *   <li>{@code byte[]}, {@code String} and {@code List} are a length, then the content;
 *   <li>a {@code @Nullable} component is a presence byte, then the value if present;
 *   <li>a class with a public static field {@code CODEC} uses that codec, or the one that {@link
 *       CodecField} names.
 * </ul>
 *
 * <p>Recursive types are not supported, which bounds the nesting depth of any input.
 */
public interface Codec<T> {
  void write(WireWriter writer, T value);

  /** Reads one value, or throws {@link MalformedDataException}. */
  T read(WireReader reader);

  default byte[] encode(T value) {
    WireWriter writer = new WireWriter();
    write(writer, value);
    return writer.toByteArray();
  }

  /** Reads one value that spans all of {@code bytes}. */
  default T decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    T value = read(reader);
    if (reader.hasRemaining()) {
      throw new MalformedDataException("unexpected bytes from offset " + reader.getOffset());
    }
    return value;
  }

  /** Returns the codec derived from the declaration of {@code type}. */
  @SuppressWarnings("unchecked")
  static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) DerivedCodecs.getCodec(type);
  }
}
