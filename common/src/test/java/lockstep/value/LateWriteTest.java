package lockstep.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import clojure.lang.RT;
import com.sun.management.ThreadMXBean;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import lockstep.function.CapturedCall;
import lockstep.function.DecodedCall;
import lockstep.function.TestServer;
import lockstep.wire.WireWriter;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each reader must undo a constructor's write that {@link ConstructorGuard} finds late. */
class LateWriteTest {
  private static final int PARCEL_COUNT = 700;
  private static final long PRINT_LENGTH_SETTING_INDEX = 3;
  private static final ValueCodec CODEC = TestServer.ENCODER.createValueCodec(TestHandles.INSTANCE);

  record Parcel(int id, Set<Integer> pendingIds) {
    Parcel {
      pendingIds.add(id);
    }
  }

  /** Only the constructor of the last parcel modifies the shared set when they are decoded. */
  private static List<Parcel> createParcels(int parcelCount) {
    Set<Integer> pendingIds = new HashSet<>();
    List<Parcel> parcels =
        IntStream.range(0, parcelCount).mapToObj(id -> new Parcel(id, pendingIds)).toList();
    pendingIds.remove(parcelCount - 1);
    return parcels;
  }

  private static void assertWriteIsUndone(Object parcels) {
    assertThat(((Parcel) ((List<?>) parcels).get(0)).pendingIds()).hasSize(PARCEL_COUNT - 1);
  }

  @Test
  void measuredValue() {
    assertWriteIsUndone(CODEC.decodeAndMeasure(CODEC.encode(createParcels(PARCEL_COUNT))).value());
  }

  @Test
  void convertedValue() {
    assertWriteIsUndone(CODEC.convertValue(createParcels(PARCEL_COUNT), CODEC, Map.of()));
  }

  @Test
  void bindingInTheExtensionOfACall() {
    CapturedCall call = TestServer.ENCODER.encode(new Parcel(0, new HashSet<>()));
    WireWriter extension = new WireWriter();
    for (Object value :
        new Object[] {PRINT_LENGTH_SETTING_INDEX, createParcels(PARCEL_COUNT), null}) {
      byte[] encoded = CODEC.encode(value);
      extension.writeRaw(encoded, 0, encoded.length);
    }
    WireWriter payload = new WireWriter();
    payload.writeRaw(call.call().payload(), 0, call.call().payload().length);
    payload.writeBytes(extension.toByteArray());
    var linked = TestServer.linkCall(call);
    DecodedCall decoded = linked.decodeCall(payload.toByteArray());
    Object parcels = decoded.bindings().valAt(RT.var("clojure.core", "*print-length*"));
    assertWriteIsUndone(CODEC.decode(linked.getValueCodec().encode(parcels)));
  }

  @Test
  void valueThatAStoredComparatorCaptures() {
    List<Parcel> parcels = createParcels(PARCEL_COUNT);
    Comparator<Object> comparator =
        (Comparator<Object> & Serializable)
            (unusedLeft, unusedRight) -> parcels.get(0).pendingIds().size();
    var stored = (TreeSet<?>) CODEC.decode(CODEC.encode(new TreeSet<>(comparator)));
    assertThat(stored.comparator().compare(null, null)).isEqualTo(PARCEL_COUNT - 1);
  }

  record OldKey(int version, List<Parcel> parcels) {}

  record NewKey(int version, List<Parcel> parcels) {
    @Override
    public boolean equals(Object other) {
      return other instanceof NewKey;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  @Test
  void collidingKeys() {
    Set<OldKey> keys =
        Set.of(
            new OldKey(1, createParcels(PARCEL_COUNT)), new OldKey(2, createParcels(PARCEL_COUNT)));
    String encoded = new String(CODEC.encode(keys), ISO_8859_1).replace("OldKey", "NewKey");
    Set<?> decoded = (Set<?>) CODEC.decode(encoded.getBytes(ISO_8859_1));
    assertThat(decoded).hasSize(2);
    for (Object key : decoded) {
      assertWriteIsUndone(((NewKey) CODEC.decode(CODEC.encode(key))).parcels());
    }
  }

  private static long measureDecodingAllocation(int parcelCount) {
    byte[] encoded = CODEC.encode(createParcels(parcelCount));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long previousBytes = threads.getCurrentThreadAllocatedBytes();
    var unused = CODEC.decode(encoded);
    return threads.getCurrentThreadAllocatedBytes() - previousBytes;
  }

  @Test
  @ExpectedToFail(value = "each record copies the set", withExceptions = AssertionError.class)
  void decodingAllocatesInProportionToTheValue() {
    assertThat(measureDecodingAllocation(8_000)).isLessThan(8 * measureDecodingAllocation(2_000));
  }
}
