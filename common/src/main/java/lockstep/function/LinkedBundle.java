package lockstep.function;

import clojure.lang.Associative;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import lockstep.protocol.CallerLocale;
import lockstep.value.HandleResolver;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueCodec;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * A bundle whose classes are loaded and whose data is decoded. Linking and decoding can run shipped
 * code, such as the hash function of a record. Thread-safe.
 */
public final class LinkedBundle {
  private static final Bundle EMPTY = new Bundle(List.of(), List.of(), List.of(), List.of());

  private static final int MAX_SAMPLED_BYTES = 256;

  /** All event loops read {@link #sampledCall}, so few calls may write it. */
  private static final int SAMPLING_INTERVAL = 64;

  @SuppressWarnings("ArrayRecordComponent")
  private record SampledCall(byte[] payload, DecodedCall decoded) {}

  private final LinkedCode code;
  private final ValueCodec valueCodec;
  private final boolean hasRecordClasses;
  private final boolean hasValueTypes;
  private final SharedData sharedData;

  /** A recent call. A validator, or the update of a hot atom, has the same payload every time. */
  private volatile @Nullable SampledCall sampledCall;

  private LinkedBundle(LinkedCode code) {
    code.linkData();
    this.sharedData = new SharedData(code.mutableData);
    this.hasRecordClasses = code.hasRecordClasses();
    this.hasValueTypes = code.hasValueTypes();
    this.code = code;
    this.valueCodec = new ValueCodec(code.handleResolver, code);
  }

  /**
   * Links a verified bundle.
   *
   * @param loader defines the bundle's classes itself, and has not been used for another link
   * @throws MalformedDataException if the bundle's data does not match its classes
   * @throws LinkageError if the JVM refuses a class
   */
  public static LinkedBundle link(
      byte[] encodedBundle, ClassLoader loader, LinkPolicy policy, HandleResolver handleResolver) {
    Bundle bundle = Bundle.CODEC.decode(encodedBundle);
    return new LinkedBundle(new LinkedCode(encodedBundle, bundle, loader, policy, handleResolver));
  }

  /** Returns what serves the calls that have no bundle. */
  public static LinkedBundle createEmpty(LinkPolicy policy, HandleResolver handleResolver) {
    ClassLoader loader = LinkedBundle.class.getClassLoader();
    return new LinkedBundle(new LinkedCode(null, EMPTY, loader, policy, handleResolver));
  }

  /** Returns false if this bundle's calls consist of built-in functions and data. */
  public boolean hasClasses() {
    return code.hasClasses();
  }

  /** Returns the defaults with which this bundle's code runs, or null if it has none. */
  public @Nullable CallerLocale getLocale() {
    return code.locale;
  }

  /** Returns the codec for state, which decodes records with this bundle's classes. */
  public ValueCodec getValueCodec() {
    return valueCodec;
  }

  /** Returns the stored comparator {@code storedForm}, for elements with this bundle's classes. */
  @SuppressWarnings("unchecked")
  public Comparator<Object> loadComparator(byte[] storedForm) {
    return (Comparator<Object>) code.decodeComparator(storedForm, code.handleResolver);
  }

  /** Returns the size of the captured collections that are in this bundle and not in its calls. */
  public int getCollectionBytes() {
    return code.collectionBytes;
  }

  /**
   * Decodes the payload of a call, or throws {@link MalformedDataException}. Calls may share a
   * result, so the caller must not modify its values.
   */
  public DecodedCall decodeCall(byte[] payload) {
    if (!sharedData.isEmpty()) {
      code.policy.protectData(sharedData, sharedData.getAccessOrderedMaps());
    }
    SampledCall sample = sampledCall;
    if (sample != null && Arrays.equals(sample.payload(), payload)) {
      return sample.decoded();
    }
    FunctionReader reader = new FunctionReader(payload, code, false);
    DecodedCall decoded = reader.readCall();
    if (payload.length <= MAX_SAMPLED_BYTES
        && reader.isShareable()
        && ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0) {
      sampledCall = new SampledCall(payload, decoded);
    }
    return decoded;
  }

  /** Returns a payload for this bundle. {@code values} may hold closures that its code created. */
  public byte[] encodeCall(@Nullable Object[] values, @Nullable Associative bindings) {
    return code.encodeCall(values, bindings);
  }

  /**
   * Returns the bindings of {@code comparator}, which {@code call} holds, for callers with the
   * classes of {@code source}. Returns null if this bundle has no dynamic Var.
   */
  @Nullable InheritedBindings createInheritedBindings(
      Object comparator,
      @Nullable Associative storedBindings,
      ValueCodec source,
      DecodedCall call) {
    if (!code.hasDynamicVars()) {
      return null;
    }
    return new InheritedBindings(
        storedBindings,
        () -> code.getReachableVars().findDynamicVars(comparator),
        value ->
            needsConversion(source, call)
                ? valueCodec.convertEncodableParts(value, source, call.genericLayouts())
                : value);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean needsConversion(ValueCodec source, DecodedCall call) {
    return (hasValueTypes || !call.genericLayouts().isEmpty()) && source != valueCodec;
  }

  public StoredBindings getStoredBindings() {
    return new StoredBindings(code);
  }

  /**
   * Returns {@code exception}, which has the classes of {@code source}, as a {@code catch} in this
   * bundle's code must see it.
   *
   * @throws UnencodableValueException if this bundle has the exception's class, and no copy is
   *     possible
   */
  @SuppressWarnings("ReferenceEquality")
  public Throwable convertException(Throwable exception, LinkedBundle source) {
    boolean hasClass = false;
    for (Class<?> type = exception.getClass(); type != null; type = type.getSuperclass()) {
      hasClass |= code.findClass(type.getName()) != null;
    }
    if (source == this || !(hasClass || hasRecordClasses || exception.getCause() != null)) {
      return exception;
    }
    try {
      Throwable copy =
          (Throwable)
              Objects.requireNonNull(
                  valueCodec.convertEncodableParts(
                      exception, source.valueCodec, code.genericLayouts));
      copy.setStackTrace(exception.getStackTrace());
      return copy;
    } catch (Exception e) {
      if (hasClass) {
        throw new UnencodableValueException(
            "cannot copy the "
                + exception.getClass().getName()
                + " of a validator: "
                + e.getMessage(),
            e);
      }
      return exception;
    }
  }

  /**
   * Returns whether shipped code has changed an array, a date or a Java collection that a Var or a
   * static field holds. The call must then be refused and the bundle linked again.
   */
  public boolean isDataModified() {
    return code.mutableData.isModified();
  }
}
