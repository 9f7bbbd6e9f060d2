package lockstep.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.lang.IObj;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashSet;
import clojure.lang.PersistentTreeSet;
import clojure.lang.RT;
import clojure.lang.Symbol;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.function.TestServer;
import org.junit.jupiter.api.Test;

class JavaRecordTest {
  private static final ValueCodec CODEC = TestServer.ENCODER.createValueCodec(TestHandles.INSTANCE);

  /** Returns the encoding that format version 3 had, which no writer has checked. */
  private static byte[] encodeUnchecked(Object value) {
    return CODEC.encodePartially(value).bytes();
  }

  private static byte[] renameClasses(byte[] bytes, String prefix, String newPrefix) {
    return new String(bytes, ISO_8859_1).replace(prefix, newPrefix).getBytes(ISO_8859_1);
  }

  private static Object decodeRenamed(byte[] bytes, String prefix, String newPrefix) {
    return CODEC.decode(renameClasses(bytes, prefix, newPrefix));
  }

  private static Object decodeAsNewVersion(byte[] bytes) {
    return decodeRenamed(bytes, "$Old", "$New");
  }

  private static void assertRefused(Object value, String cause) {
    assertThatThrownBy(() -> CODEC.encode(value))
        .isInstanceOf(UnencodableValueException.class)
        .hasMessageContaining(cause);
  }

  record Counted(List<String> items) {
    static final AtomicInteger CALL_COUNT = new AtomicInteger();

    Counted {
      CALL_COUNT.incrementAndGet();
      items = List.copyOf(items);
    }
  }

  @Test
  void decodingRunsTheConstructorOnce() {
    Counted record = new Counted(List.of("box"));
    for (byte[] bytes : List.of(CODEC.encode(record), encodeUnchecked(record))) {
      Counted.CALL_COUNT.set(0);
      assertThat(((Counted) CODEC.decode(bytes)).items()).containsExactly("box").isUnmodifiable();
      assertThat(Counted.CALL_COUNT).hasValue(1);
    }
  }

  record OldWeight(long amount) {}

  record NewWeight(long amount, String unit) {
    NewWeight {
      if (unit == null) {
        amount *= 1000;
        unit = "g";
      }
    }
  }

  @Test
  void constructorConvertsAnOlderVersion() {
    OldWeight weight = new OldWeight(2);
    for (byte[] bytes : List.of(CODEC.encode(weight), encodeUnchecked(weight))) {
      assertThat(decodeAsNewVersion(bytes)).isEqualTo(new NewWeight(2000, "g"));
    }
  }

  record Label(String text) {
    Label {
      text = "#" + text;
    }
  }

  record Barcode(String text) {
    Barcode {
      text = "#" + Long.parseLong(text);
    }
  }

  record DepotCode(String text) {
    DepotCode {
      text = text.length() == 2 ? "depot " + text : "invalid";
    }
  }

  record RoundTrip(List<String> stops) {
    RoundTrip {
      stops.add("depot");
    }
  }

  record Tour(List<List<String>> days) {
    Tour {
      days.forEach(day -> day.add("depot"));
    }
  }

  record Reversal(Map<String, Long> rates) {
    Reversal {
      List<String> names = new ArrayList<>(rates.keySet());
      Collections.reverse(names);
      Map<String, Long> copy = new LinkedHashMap<>();
      for (String name : names) {
        copy.put(name, rates.get(name));
      }
      rates = Collections.unmodifiableMap(copy);
    }
  }

  @Test
  void writeIsRefusedIfDecodingWouldChangeARecord() {
    assertRefused(List.of(new Label("box")), "changes the field :text");
    assertRefused(new Reversal(Map.of("a", 1L, "b", 2L)), "changes the field :rates");
    assertRefused(new Barcode("12"), "refuses the decoded fields");
    assertRefused(new RoundTrip(new ArrayList<>()), "RoundTrip: decoding runs");
    assertRefused(new Tour(List.of(new ArrayList<>())), "modifies an argument");
  }

  @Test
  void uncheckedRecordThatDecodingWouldChangeKeepsItsStoredFields() {
    Map<Object, Object> fieldsByRecord =
        Map.of(
            new Label("box"), "#box",
            new Barcode("12"), "#12",
            new DepotCode("A1"), "depot A1",
            new RoundTrip(new ArrayList<>()), List.of("depot"),
            new Tour(List.of(new ArrayList<>())), List.of(List.of("depot")));
    fieldsByRecord.forEach(
        (record, field) -> {
          byte[] bytes = encodeUnchecked(record);
          GenericRecord decoded = (GenericRecord) CODEC.decode(bytes);
          assertThat(decoded.values()).containsExactly(field);
          assertThat(CODEC.encode(decoded)).isEqualTo(bytes);
        });
  }

  @Test
  void uncheckedRecordDoesNotModifyACollectionThatPrecedesIt() {
    RoundTrip trip = new RoundTrip(new ArrayList<>());
    List<?> decoded = (List<?>) CODEC.decode(encodeUnchecked(List.of(trip.stops(), trip)));
    assertThat(decoded.get(0)).isEqualTo(List.of("depot"));
    assertThat(((Map<?, ?>) decoded.get(1)).get(Keyword.intern("stops"))).isSameAs(decoded.get(0));
  }

  record Tables(Map<String, byte[]> images, Set<String> names, Map<String, Long> rates) {
    Tables {
      Map<String, byte[]> copies = new HashMap<>();
      images.forEach((name, image) -> copies.put(name, image.clone()));
      images = copies;
      names = Set.copyOf(names);
      rates = Map.copyOf(rates);
    }
  }

  @Test
  void copyWhoseOrderIsUnspecifiedIsNoChange() {
    Set<String> names =
        IntStream.range(0, 500).mapToObj(id -> "n" + id).collect(Collectors.toSet());
    Tables tables =
        new Tables(
            names.stream().collect(Collectors.toMap(name -> name, name -> new byte[] {1})),
            names,
            names.stream().collect(Collectors.toMap(name -> name, name -> 1L)));
    Tables decoded = (Tables) CODEC.decode(CODEC.encode(tables));
    assertThat(decoded).usingRecursiveComparison().isEqualTo(tables);
  }

  record Lanes(Map<String, ArrayDeque<String>> queues) {
    Lanes {
      Map<String, ArrayDeque<String>> copy = new LinkedHashMap<>();
      queues.forEach((name, queue) -> copy.put(name, new ArrayDeque<>(queue)));
      queues = copy;
    }
  }

  @Test
  void writeIsRefusedIfAConstructorWouldSeparateASharedObject() {
    Lanes lanes = new Lanes(Map.of("north", new ArrayDeque<>()));
    assertThat(((Lanes) CODEC.decode(CODEC.encode(lanes))).queues()).containsOnlyKeys("north");
    assertRefused(List.of(lanes, lanes.queues()), "LinkedHashMap that the value holds twice");
    lanes.queues().put("east", lanes.queues().get("north"));
    assertRefused(lanes, "ArrayDeque that the value holds twice");
  }

  record OldGroup(Map<String, Map<String, Pattern>> indexes) {}

  record NewGroup(Map<String, Map<String, Pattern>> indexes) {
    NewGroup {
      indexes = new HashMap<>(indexes);
      indexes.replaceAll(
          (name, index) -> {
            Map<String, Pattern> copy = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            index.forEach((key, pattern) -> copy.put(key, Pattern.compile(pattern.pattern())));
            return Collections.synchronizedMap(copy);
          });
    }
  }

  @Test
  void mapThatWasStoredUnsortedGetsTheOrderOfTheConstructor() {
    Map<String, Pattern> index = new LinkedHashMap<>();
    index.put("Label", Pattern.compile("a"));
    index.put("Code", Pattern.compile("b"));
    NewGroup group =
        (NewGroup) decodeAsNewVersion(encodeUnchecked(new OldGroup(Map.of("north", index))));
    assertThat(group.indexes().get("north").containsKey("LABEL")).isTrue();
  }

  record Parcel(int id, Set<Integer> pendingIds) {
    Parcel {
      pendingIds.add(id);
    }
  }

  private static List<Parcel> createParcels(int parcelCount) {
    Set<Integer> pendingIds = new HashSet<>();
    return IntStream.range(0, parcelCount).mapToObj(id -> new Parcel(id, pendingIds)).toList();
  }

  private static long measureAllocation(int parcelCount) {
    List<Parcel> parcels = createParcels(parcelCount);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long previousBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(CODEC.decode(CODEC.encode(parcels))).isInstanceOf(List.class);
    parcels.get(0).pendingIds().remove(parcelCount - 1);
    assertRefused(parcels, "modifies an argument");
    assertThat(CODEC.decode(encodeUnchecked(parcels))).isInstanceOf(List.class);
    return threads.getCurrentThreadAllocatedBytes() - previousBytes;
  }

  @Test
  void recordsThatShareACollectionAllocateInProportionToTheValue() {
    assertThat(measureAllocation(8_000)).isLessThan(8 * measureAllocation(2_000));
  }

  record OldKey(int id) implements Comparable<OldKey> {
    @Override
    public int compareTo(OldKey other) {
      return Integer.compare(id, other.id);
    }
  }

  record NewKey(int id, String zone) implements Comparable<NewKey> {
    NewKey {
      id = Math.abs(id);
      zone = zone == null ? "main" : zone;
    }

    @Override
    public int compareTo(NewKey other) {
      return Integer.compare(id, other.id);
    }
  }

  /** Each function puts two keys into a table of one kind. */
  private static final List<Function<List<Object>, Object>> TABLE_FACTORIES =
      List.of(
          HashSet::new,
          TreeSet::new,
          PersistentHashSet::create,
          keys -> PersistentTreeSet.create(RT.seq(keys)),
          keys -> Map.of(List.of(keys.get(0)), 1, List.of(keys.get(1)), 2),
          keys -> new PersistentArrayMap(new Object[] {keys.get(0), 1, keys.get(1), 2}));

  @Test
  void decodingThrowsIfTwoKeysMerge() {
    for (Function<List<Object>, Object> factory : TABLE_FACTORIES) {
      byte[] bytes = CODEC.encode(factory.apply(List.of(new OldKey(1), new OldKey(-1))));
      assertThatThrownBy(() -> decodeAsNewVersion(bytes))
          .isInstanceOf(IncompatibleRecordException.class)
          .hasMessageContaining("two of its keys are equal");
    }
  }

  @Test
  void keysThatAnotherConstructorChangesAreSortedAgain() {
    Set<OldRank> ranks = new TreeSet<>(Comparator.reverseOrder());
    Collections.addAll(ranks, new OldRank(-3), new OldRank(1), new OldRank(2));
    assertThat(decodeAsNewVersion(CODEC.encode(ranks)))
        .hasToString(List.of(new NewRank(3), new NewRank(2), new NewRank(1)).toString());
    ranks.add(new OldRank(3));
    assertThatThrownBy(() -> decodeAsNewVersion(CODEC.encode(ranks)))
        .hasMessageContaining("two of its keys are equal");
  }

  record OldGrade(int level) implements Comparable<OldGrade> {
    @Override
    public int compareTo(OldGrade other) {
      return Integer.compare(level, other.level);
    }
  }

  record NewGrade(int level) implements Comparable<NewGrade> {
    @Override
    public int compareTo(NewGrade other) {
      return Integer.compare(other.level, level);
    }
  }

  @Test
  void builtInComparatorUsesTheReadersCompareTo() {
    Set<OldGrade> grades = new TreeSet<>(Comparator.reverseOrder());
    Collections.addAll(grades, new OldGrade(1), new OldGrade(2), new OldGrade(3));
    Set<?> decoded = (Set<?>) decodeAsNewVersion(CODEC.encode(grades));
    assertThat(decoded.contains(new NewGrade(1))).isTrue();
    assertThat((Set<?>) decodeRenamed(CODEC.encode(grades), "$Old", "$Nil")).hasSize(3);
  }

  record OldRank(int level) implements Comparable<OldRank> {
    @Override
    public int compareTo(OldRank other) {
      return Integer.compare(level, other.level);
    }
  }

  record NewRank(int level) implements Comparable<NewRank> {
    NewRank {
      level = Math.abs(level);
    }

    @Override
    public int compareTo(NewRank other) {
      return Integer.compare(level, other.level);
    }
  }

  private static Collection<?> getKeys(Object table) {
    return table instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) table;
  }

  private static List<?> getContent(Object table) {
    return (List<?>) ((Supplier<?>) table).get();
  }

  /** Returns the decoded {@code bytes}, which encode a table with two keys. */
  private static Object assertReadableWithoutLookups(byte[] bytes, Object probe) {
    Object table = CODEC.decode(bytes);
    assertThat(RT.count(table)).isEqualTo(2);
    assertThat(getContent(table)).hasSize(2).doesNotHaveDuplicates();
    assertThat(CODEC.encode(table)).isEqualTo(bytes);
    assertThatThrownBy(() -> RT.contains(table, probe))
        .isInstanceOf(IncompatibleRecordException.class);
    assertThatThrownBy(() -> new HashSet<>(getKeys(table)))
        .isInstanceOf(IncompatibleRecordException.class);
    List<?> parts = (List<?>) CODEC.decode(CODEC.encode(List.of(new OldWeight(1), table)));
    assertThat(parts.get(0)).isEqualTo(new OldWeight(1));
    return table;
  }

  @Test
  void uncheckedKeysThatTheClassMergesOrCannotHoldStayReadable() {
    for (Function<List<Object>, Object> factory : TABLE_FACTORIES) {
      byte[] merged = encodeUnchecked(factory.apply(List.of(new OldKey(1), new OldKey(-1))));
      assertReadableWithoutLookups(renameClasses(merged, "$Old", "$New"), new NewKey(1, null));
      byte[] unheld =
          encodeUnchecked(factory.apply(List.of(new NewKey(1, null), new NewKey(2, null))));
      assertReadableWithoutLookups(renameClasses(unheld, "$New", "$Old"), new OldKey(1));
    }
  }

  @Test
  void uncheckedKeysThatTheirConstructorWouldChangeKeepTheirStoredFields() {
    Map<Label, Long> counts = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    counts.put(new Label("box"), 1L);
    counts.put(new Label("bag"), 2L);
    Object table = assertReadableWithoutLookups(encodeUnchecked(counts), new Label("box"));
    assertThat(getContent(table))
        .isEqualTo(RT.readString("[[{:text \"#box\"} 1] [{:text \"#bag\"} 2]]"));
    assertThat(RT.meta(RT.first(RT.first(getContent(table)))))
        .isEqualTo(RT.map(Keyword.intern("lockstep", "record-type"), Label.class.getName()));
  }

  @Test
  void uncheckedKeyCannotBeCopiedIntoAnArrayMap() {
    Label label = new Label("box");
    for (Object key : List.of(label, List.of(label), Map.of(1L, label))) {
      for (Object stored : List.of(RT.map(key, 1L), Map.of(key, 1L), RT.set(key), Set.of(key))) {
        Object table = CODEC.decode(encodeUnchecked(stored));
        assertThatThrownBy(() -> RT.get(RT.map(RT.first(getKeys(table)), 1L), key))
            .isInstanceOf(IncompatibleRecordException.class);
        assertThatThrownBy(() -> RT.seq(table)).isInstanceOf(IncompatibleRecordException.class);
        // Hashing would throw if the content still had a stored record.
        assertThat(new HashSet<>(getContent(table))).hasSize(1);
      }
    }
  }

  @Test
  void unusableTableKeepsItsMetadataAndItsIdentity() {
    Map<Label, Long> counts = new HashMap<>(Map.of(new Label("box"), 1L));
    Object labels = ((IObj) RT.set(new Label("box"))).withMeta(RT.map(1L, 2L));
    byte[] bytes = encodeUnchecked(RT.vector(counts, labels, counts));
    List<?> parts = (List<?>) CODEC.decode(bytes);
    assertThat(parts.get(0) == parts.get(2)).isTrue();
    assertThat(RT.meta(parts.get(1))).isEqualTo(RT.map(1L, 2L));
    assertThat(CODEC.encode(parts)).isEqualTo(bytes);
  }

  @Test
  void storedRangeOfKeysThatCannotBeComparedDecodesAsItsForm() {
    byte[] keys = encodeUnchecked(new TreeSet<>(List.of(new OldKey(1), new OldKey(-1))));
    // A vector of the set and of its descending view below the bound 2, in format version 3.
    HexFormat hex = HexFormat.of();
    String view = "290424000001c2";
    byte[] bytes = hex.parseHex("1302" + hex.formatHex(keys) + view);
    List<?> pair = (List<?>) decodeAsNewVersion(bytes);
    assertThat(getContent(pair.get(0))).hasSize(2);
    assertThat(pair.get(1))
        .isEqualTo(
            RT.list(
                Symbol.intern("reverse"),
                RT.list(Symbol.intern("subseq"), pair.get(0), Symbol.intern("<"), 2L)));
  }

  @Test
  void uncheckedRecordThatModifiesAnArgumentDoesNotPreventOtherWrites() {
    Object trip = CODEC.decode(encodeUnchecked(new RoundTrip(new ArrayList<>())));
    assertThat(CODEC.decode(CODEC.encode(List.of(trip, new OldWeight(1)))))
        .isEqualTo(List.of(trip, new OldWeight(1)));
  }

  record OldCode(String text) {}

  record NewCode(String text, String note) {
    NewCode {
      text = text.length() == 2 ? "depot " + text : "invalid";
    }
  }

  record OldSerial(String text) {}

  record NewSerial(String text, String note) {
    NewSerial {
      text = "#" + Long.parseLong(text);
      note = note == null ? "" : note;
    }
  }

  record OldTicket(String text, String note) {}

  record NewTicket(String text) {
    NewTicket {
      text = "#" + Long.parseLong(text);
    }
  }

  @Test
  void uncheckedRecordOfAnotherVersionKeepsItsStoredFields() {
    Map.of(
            new OldCode("depot A1"), "depot A1",
            new OldSerial("12"), "12",
            new OldTicket("#12", null), "#12")
        .forEach(
            (record, text) ->
                assertThat(decodeAsNewVersion(encodeUnchecked(record)))
                    .extracting(Keyword.intern("text")::invoke)
                    .isEqualTo(text));
  }

  @Test
  void decodingThrowsIfTheClassCannotHoldAKey() {
    List<Object> keys = List.of(new NewKey(1, null), new NewKey(2, null));
    for (Function<List<Object>, Object> factory : TABLE_FACTORIES) {
      byte[] bytes = CODEC.encode(factory.apply(keys));
      assertThatThrownBy(() -> decodeRenamed(bytes, "$New", "$Old"))
          .isInstanceOf(IncompatibleRecordException.class)
          .hasMessageContaining("OldKey cannot hold");
    }
    assertThat((Map<?, ?>) decodeRenamed(CODEC.encode(Map.of(1, keys)), "$New", "$Old")).hasSize(1);
  }
}
