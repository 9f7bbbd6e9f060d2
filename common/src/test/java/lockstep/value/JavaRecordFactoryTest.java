package lockstep.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import lockstep.function.TestServer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class JavaRecordFactoryTest {
  private static final ValueCodec CODEC = TestServer.ENCODER.createValueCodec(TestHandles.INSTANCE);

  record OldWeight(String label, int amount) {}

  record NewWeight(String label, long amount, String unit) {
    NewWeight {
      label = "#" + label;
      if (unit == null) {
        amount *= 1000;
        unit = "g";
      }
    }
  }

  @Test
  void constructorConvertsAnOlderVersionButDoesNotRepeatItsOtherChanges() {
    String encoded = new String(CODEC.encode(new OldWeight("#box", 2)), ISO_8859_1);
    assertThat(CODEC.decode(encoded.replace("OldWeight", "NewWeight").getBytes(ISO_8859_1)))
        .isEqualTo(new NewWeight("box", 2000, "g"));
  }

  /** Encodes as 0.2.0 encoded {@link NewIndex}, without the order of a wrapped map. */
  record OldIndex(Map<String, Object> byName, Map<BigDecimal, Object> byWeight) {}

  record NewIndex(Map<String, Object> byName, Map<BigDecimal, Object> byWeight) {
    NewIndex {
      byName = copyValues(byName, new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
      byWeight = Collections.unmodifiableMap(copyValues(byWeight, new TreeMap<>()));
    }
  }

  record OldGroup(Map<String, Map<String, Object>> indexes) {}

  record NewGroup(Map<String, Map<String, Object>> indexes) {
    NewGroup {
      indexes = new HashMap<>(indexes);
      indexes.replaceAll(
          (name, index) -> copyValues(index, new TreeMap<>(String.CASE_INSENSITIVE_ORDER)));
    }
  }

  private static <K> Map<K, Object> copyValues(Map<K, Object> source, Map<K, Object> target) {
    source.forEach(
        (key, value) ->
            target.put(
                key,
                value instanceof byte[] bytes ? bytes.clone() : Pattern.compile(value.toString())));
    return Collections.synchronizedMap(target);
  }

  private static Object decodeAsNewVersion(Object record) {
    String encoded = new String(CODEC.encode(record), ISO_8859_1);
    return CODEC.decode(encoded.replace("$Old", "$New").getBytes(ISO_8859_1));
  }

  @Test
  void mapThatWasStoredUnsortedGetsTheOrderOfTheConstructor() {
    Pattern pattern = Pattern.compile("a");
    NewIndex index =
        (NewIndex)
            decodeAsNewVersion(
                new OldIndex(Map.of("Label", pattern), Map.of(new BigDecimal("1.50"), pattern)));
    assertThat(index.byName().get("LABEL"))
        .isNotNull()
        .isSameAs(index.byWeight().get(new BigDecimal("1.5")));
    assertThat(index.byName().remove("LABEL")).isNotNull();
    assertThatThrownBy(index.byWeight()::clear).isInstanceOf(UnsupportedOperationException.class);
  }

  @Test
  void storedKeysThatTheConstructorMergesAreKept() {
    Pattern pattern = Pattern.compile("a");
    NewIndex index =
        (NewIndex) decodeAsNewVersion(new OldIndex(Map.of("a", pattern, "A", pattern), Map.of()));
    assertThat(index.byName().keySet()).containsExactlyInAnyOrder("a", "A");
  }

  private static void assertNestedMapIsSorted(Object value) {
    NewGroup group =
        (NewGroup) decodeAsNewVersion(new OldGroup(Map.of("north", Map.of("Label", value))));
    assertThat(group.indexes().get("north").containsKey("LABEL")).isTrue();
  }

  @Test
  void nestedMapOfArraysThatWasStoredUnsortedGetsTheOrderOfTheConstructor() {
    assertNestedMapIsSorted(new byte[] {1});
  }

  @Test
  @ExpectedToFail(value = "the stored field is restored", withExceptions = AssertionError.class)
  void nestedMapOfPatternsThatWasStoredUnsortedGetsTheOrderOfTheConstructor() {
    assertNestedMapIsSorted(Pattern.compile("a"));
  }

  enum LaneCopy {
    HASH_MAP,
    SYNCHRONIZED_MAP,
    SYNCHRONIZED_SORTED_MAP,
    LINKED_HASH_MAP
  }

  record Lanes(Map<String, ArrayDeque<String>> queues, LaneCopy kind) {
    Lanes {
      Map<String, ArrayDeque<String>> copy =
          switch (kind) {
            case HASH_MAP -> new HashMap<>();
            case SYNCHRONIZED_MAP -> Collections.synchronizedMap(new HashMap<>());
            case SYNCHRONIZED_SORTED_MAP ->
                Collections.synchronizedMap(new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
            case LINKED_HASH_MAP -> new LinkedHashMap<>();
          };
      queues.forEach((name, queue) -> copy.put(name, new ArrayDeque<>(queue)));
      queues = copy;
    }
  }

  private static void assertDequeStaysShared(LaneCopy kind) {
    Lanes lanes = new Lanes(Map.of("north", new ArrayDeque<>()), kind);
    lanes.queues().put("east", lanes.queues().get("north"));
    Lanes copy = (Lanes) CODEC.decode(CODEC.encode(lanes));
    assertThat(copy.queues().get("east")).isSameAs(copy.queues().get("north"));
  }

  @Test
  void recordThatCopiesDequesKeepsOneThatIsSharedLater() {
    assertDequeStaysShared(LaneCopy.HASH_MAP);
    assertDequeStaysShared(LaneCopy.SYNCHRONIZED_MAP);
    assertDequeStaysShared(LaneCopy.SYNCHRONIZED_SORTED_MAP);
  }

  @Test
  @ExpectedToFail(value = "the equal copy is kept", withExceptions = AssertionError.class)
  void equalCopyOfAConstructorKeepsASharedDeque() {
    assertDequeStaysShared(LaneCopy.LINKED_HASH_MAP);
  }
}
