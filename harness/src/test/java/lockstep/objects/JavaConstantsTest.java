package lockstep.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.lang.PersistentTreeMap;
import java.io.Serializable;
import java.math.BigDecimal;
import java.text.Collator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.handle.LockstepException;
import lockstep.handle.UpdateFunction;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares lambdas that use static fields, records and enums with their local execution. */
@SuppressWarnings({"ImmutableEnumChecker", "JdkObsolete", "ReferenceEquality"})
class JavaConstantsTest {
  private static final Map<Tariff, Long> SURCHARGES = Map.of(Tariff.EXPRESS, 30L);
  private static final Set<DepotCode> DEPOTS = Set.of(DepotCode.DEFAULT, new DepotCode("B2"));
  private static final long[] RATES = {1, 2};
  private static final String[] LABELS = {"a"};

  private static final char[] LETTERS = {'a'};
  private static final List<Long> WEIGHTS = new ArrayList<>(List.of(1L, 2L));
  private static final Set<String> ZONES = new HashSet<>(Set.of("north"));
  private static final TreeSet<Long> HOURS = new TreeSet<>(Set.of(1L, 5L));
  private static final Map<String, Long> FEES = new HashMap<>(Map.of("north", 1L));
  private static final TreeMap<Long, Long> PRICES = new TreeMap<>(Map.of(1L, 10L, 5L, 50L));
  private static final Map<String, Long> RECENT_FEES =
      new LinkedHashMap<>(4, 1, /* accessOrder= */ true);

  private static TestCluster cluster;
  private static LockstepClient client;

  static final class Tariff {
    static final Tariff EXPRESS = new Tariff();
    static final Tariff ECONOMY = new Tariff();
  }

  record Quantity(int count) {
    static final int MAX_COUNT = Integer.parseInt("100");
    static final Quantity DOZEN = new Quantity(12);

    Quantity {
      count = Math.min(count, MAX_COUNT);
    }
  }

  record DepotCode(String text) {
    static final Pattern FORMAT = Pattern.compile("[A-Z]\\d");
    static final DepotCode DEFAULT = new DepotCode("A1");

    DepotCode {
      text = FORMAT.matcher(text).matches() ? "depot " + text : "invalid";
    }
  }

  record Route(List<String> stops) {
    static final Route EMPTY = new Route(List.of());

    Route {
      stops = new ArrayList<>(stops);
    }
  }

  record Measurement(long grams, int count, double ratio, boolean isNet, char unit) {
    Measurement {
      grams *= 1000;
      count = Math.max(0, count - 1);
      ratio /= 2;
      isNet = !isNet;
      unit++;
    }
  }

  record Barcode(String text) {
    Barcode {
      text = "#" + Long.parseLong(text);
    }
  }

  record RoundTrip(List<String> stops, List<List<String>> legs) {
    RoundTrip {
      stops.add("depot");
      legs.forEach(leg -> leg.add("depot"));
    }
  }

  record Itinerary(List<String> stops) {}

  record Tour(List<Itinerary> days) {
    Tour {
      days.forEach(day -> day.stops().add("depot"));
    }
  }

  record Manifest(String title, List<String> items) {
    Manifest {
      title = title.strip();
      items = List.copyOf(items);
    }
  }

  record RateTable(Map<String, Long> rates) {
    static final RateTable DEFAULT = new RateTable(Map.of("north", 7L));

    RateTable {
      Map<String, Long> copy = new TreeMap<>(String::compareToIgnoreCase);
      copy.putAll(rates);
      rates = Collections.unmodifiableMap(copy);
    }
  }

  record Waypoint(int id, List<Integer> visits) {
    static final int LAST_ID = 1000;

    Waypoint {
      if (id == LAST_ID) {
        visits.add(id);
      }
    }
  }

  record RateHolder(Map<String, Long> rates) {}

  enum State {
    AT_DEPOT,
    ON_VAN,
    DELIVERED;

    final Set<State> successors = new HashSet<>();
    EnumSet<State> predecessors;
    EnumMap<State, Long> costs;
    State next;

    static {
      for (State state : values()) {
        state.next = state == AT_DEPOT ? ON_VAN : AT_DEPOT;
        state.successors.addAll(List.of(state, state.next));
        state.predecessors = EnumSet.complementOf(EnumSet.of(state));
        state.costs = new EnumMap<>(Map.of(state.next, 1L));
      }
    }
  }

  enum Pricing {
    INSTANCE;

    volatile long fuelRate;
  }

  enum Status {
    IN_TRANSIT;

    static String formatLabel(Object value) {
      return "status: " + value;
    }

    @Override
    public String toString() {
      return "in transit";
    }
  }

  record Scan(long parcelId) {
    static UpdateFunction<Object> createFormatter() {
      return value -> "was " + value;
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start();
    client = LockstepClient.connect(cluster.getServerList());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  private static Object runShipped(Object value, UpdateFunction<Object> function) {
    AtomHandle<Object> atom = client.atom(UUID.randomUUID().toString());
    atom.create(value);
    return atom.update(function);
  }

  private static void assertSameResult(Object value, UpdateFunction<Object> function) {
    assertThat(runShipped(value, function)).isEqualTo(function.apply(value));
  }

  private static void assertRefused(UpdateFunction<Object> function) {
    assertRefused(0L, function, "other calls share");
  }

  private static void assertRefused(Object value, UpdateFunction<Object> function, String cause) {
    assertThatThrownBy(() -> runShipped(value, function))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void constantIsOneObject() {
    assertSameResult(0L, unused -> SURCHARGES.getOrDefault(Tariff.ECONOMY, 0L));
    for (Tariff tariff : List.of(Tariff.EXPRESS, Tariff.ECONOMY, new Tariff())) {
      assertSameResult(
          0L, unused -> List.of(SURCHARGES.getOrDefault(tariff, 0L), tariff == Tariff.ECONOMY));
    }
    for (Quantity quantity : List.of(Quantity.DOZEN, new Quantity(12))) {
      assertSameResult(0L, unused -> quantity == Quantity.DOZEN);
    }
  }

  @Test
  void recordConstantKeepsItsFields() {
    assertSameResult(0L, unused -> Quantity.DOZEN.count());
    DepotCode captured = new DepotCode("C3");
    assertSameResult(0L, unused -> DepotCode.DEFAULT.text() + captured.text());
    assertSameResult("B2", text -> DEPOTS.contains(new DepotCode((String) text)));
  }

  @Test
  void enumConstantsReferToEachOther() {
    for (State source : State.values()) {
      for (State target : State.values()) {
        assertSameResult(source, state -> ((State) state).successors.contains(target));
        assertSameResult(source, state -> ((State) state).predecessors.contains(target));
        assertSameResult(source, state -> ((State) state).costs.getOrDefault(target, 0L));
        assertSameResult(source, state -> ((State) state).next == target);
      }
    }
  }

  @Test
  void changeOfAnEnumFieldTravels() {
    for (long rate = 10; rate <= 20; rate += 10) {
      Pricing.INSTANCE.fuelRate = rate;
      assertSameResult(0L, unused -> Pricing.INSTANCE.fuelRate);
    }
  }

  @Test
  void writeToAnEnumFieldIsRefused() {
    assertRefused(unused -> Pricing.INSTANCE.fuelRate = 1);
  }

  @Test
  void changeOfAListThatARecordCopiedIsRefused() {
    assertRefused(unused -> Route.EMPTY.stops().add("north"));
  }

  @Test
  void changeOfASharedArrayIsRefusedEvenIfItIsUndone() {
    assertRefused(unused -> RATES[0]++ + RATES[0]--);
    assertRefused(unused -> LABELS[0] = LABELS[0].trim());
  }

  @Test
  void changeThroughAViewIsRefusedEvenIfItIsUndone() {
    assertRefused(
        unused -> {
          List<String> view = Arrays.asList(LABELS);
          return view.set(0, view.set(0, "changed"));
        });
    assertRefused(unused -> WEIGHTS.subList(0, 1).set(0, WEIGHTS.subList(0, 1).set(0, 9L)));
    assertRefused(unused -> HOURS.headSet(5L).add(2L) && HOURS.descendingSet().remove(2L));
    assertRefused(unused -> PRICES.headMap(5L).put(1L, PRICES.descendingMap().put(1L, 9L)));
  }

  @Test
  void changeThroughAnIteratorOrAnEntryIsRefusedEvenIfItIsUndone() {
    assertRefused(
        unused -> {
          ListIterator<Long> iterator = WEIGHTS.subList(0, 1).listIterator();
          Long weight = iterator.next();
          iterator.set(9L);
          iterator.set(weight);
          return weight;
        });
    assertRefused(unused -> changeAndRestoreEntry(FEES));
    assertRefused(unused -> changeAndRestoreEntry(PRICES));
    assertRefused(unused -> changeAndRestoreEntry(State.ON_VAN.costs));
  }

  private static Long changeAndRestoreEntry(Map<?, Long> map) {
    Map.Entry<?, Long> entry = map.entrySet().iterator().next();
    return entry.setValue(entry.setValue(9L));
  }

  @Test
  void changeByAJdkMethodIsRefusedEvenIfItIsUndone() {
    assertRefused(
        unused -> {
          WEIGHTS.sort(Collections.reverseOrder());
          Collections.sort(WEIGHTS);
          return 0L;
        });
    assertRefused(
        unused -> {
          FEES.putIfAbsent("south", 2L);
          return FEES.keySet().removeIf("south"::equals);
        });
    assertRefused(
        unused -> {
          "b".getChars(0, 1, LETTERS, 0);
          "a".getChars(0, 1, LETTERS, 0);
          return 0L;
        });
    assertRefused(
        unused -> {
          List<String> original = List.of(LABELS[0]);
          return List.of("b").toArray(LABELS).length + original.toArray(LABELS).length;
        });
  }

  @Test
  void lookupThatReordersASharedMapIsRefusedEvenIfItIsUndone() {
    RECENT_FEES.put("north", 1L);
    RECENT_FEES.put("south", 2L);
    assertRefused(
        unused -> RECENT_FEES.getOrDefault("north", 0L) + RECENT_FEES.getOrDefault("south", 0L));
  }

  @Test
  void methodThatChangesNoSharedDataIsAllowed() {
    assertSameResult(
        0L,
        unused -> {
          Collections.sort(WEIGHTS);
          Arrays.sort(RATES);
          Map<String, Long> fees = new HashMap<>(FEES);
          return List.of(
              FEES.computeIfAbsent("north", zone -> 2L),
              ZONES.removeIf("south"::equals),
              List.of("b", "c").toArray(LABELS).length,
              changeAndRestoreEntry(fees),
              fees.keySet().remove("north"),
              new TreeSet<>(HOURS).headSet(5L).add(2L));
        });
  }

  @Test
  void recordThatDecodingWouldChangeIsNotStored() {
    for (Object record :
        List.of(
            new DepotCode("A1"),
            new Measurement(2, 2, 1, true, 'a'),
            new Barcode("12"),
            new RoundTrip(new ArrayList<>(List.of("north")), List.of(new ArrayList<>())),
            new Tour(List.of(new Itinerary(new ArrayList<>()))))) {
      assertRefused(record, stored -> stored, "canonical constructor");
      assertRefused(0L, unused -> record, "canonical constructor");
    }
    assertRefused(0L, unused -> new Barcode("12"), "canonical constructor");
  }

  @Test
  void storedRecordKeepsItsUnmodifiableCopy() {
    Manifest manifest = new Manifest("A", List.of("box"));
    Manifest decoded = (Manifest) runShipped(manifest, value -> value);
    assertThat(decoded).isEqualTo(manifest);
    assertThat(decoded.items()).isUnmodifiable();
    assertSameResult(List.of(manifest, manifest), value -> value);
  }

  @Test
  void storedValueHasItsClassIfTheFunctionUsesOnlyStaticMembers() {
    assertSameResult(Status.IN_TRANSIT, Status::formatLabel);
    assertSameResult(new Scan(1), Scan.createFormatter());
  }

  @Test
  void functionThatStoresAViewWithItsCollectionIsRefused() {
    assertRefused(
        new ArrayList<>(WEIGHTS),
        list -> List.of(list, ((List<?>) list).subList(0, 1)),
        "copy the view");
  }

  private static List<Waypoint> createWaypointsWithSharedVisits() {
    List<Integer> visits = new ArrayList<>(Collections.nCopies(Waypoint.LAST_ID, 0));
    return IntStream.rangeClosed(1, Waypoint.LAST_ID)
        .mapToObj(id -> new Waypoint(id, visits))
        .toList();
  }

  static final class Timetable {
    static final List<Waypoint> WAYPOINTS = createWaypointsWithSharedVisits();

    private Timetable() {}
  }

  @Test
  void recordsOfACallAndOfAConstantAreCopiedWithoutTheirConstructor() {
    List<Waypoint> waypoints = createWaypointsWithSharedVisits();
    assertSameResult(0L, unused -> waypoints.get(0).visits().size());
    assertSameResult(0L, unused -> Timetable.WAYPOINTS.get(0).visits().size());
  }

  record Parcel(int id, Set<Integer> pendingIds) {
    Parcel {
      pendingIds.add(id);
    }
  }

  @Test
  void updateThatAConstructorWouldUndoIsRefused() {
    Set<Integer> pendingIds = new HashSet<>();
    AtomHandle<List<Parcel>> atom = client.atom(UUID.randomUUID().toString());
    atom.create(IntStream.range(0, 600).mapToObj(id -> new Parcel(id, pendingIds)).toList());
    assertThatThrownBy(
            () ->
                atom.update(
                    parcels -> {
                      parcels.get(0).pendingIds().remove(599);
                      return parcels;
                    }))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("modifies an argument");
    assertThat(atom.getValue().get(0).pendingIds()).hasSize(600);
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Photo(byte[] image) {}

  record PhotoCopies(Map<String, Photo> photos, Set<Pattern> patterns) {
    static final Comparator<Pattern> PATTERN_ORDER =
        (Comparator<Pattern> & Serializable)
            (left, right) -> left.pattern().compareTo(right.pattern());

    PhotoCopies {
      Map<String, Photo> photoCopies = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      photos.forEach((name, photo) -> photoCopies.put(name, new Photo(photo.image().clone())));
      photos = Collections.unmodifiableMap(photoCopies);
      Set<Pattern> patternCopies = new TreeSet<>(PATTERN_ORDER);
      patterns.forEach(pattern -> patternCopies.add(Pattern.compile(pattern.pattern())));
      patterns = Collections.unmodifiableSet(patternCopies);
    }

    List<Boolean> findKeys() {
      return List.of(photos.containsKey("LABEL"), patterns.contains(Pattern.compile("a")));
    }
  }

  @Test
  void recordThatCopiesRecordsAndPatternsKeepsItsComparators() {
    PhotoCopies record =
        new PhotoCopies(Map.of("Label", new Photo(new byte[] {1})), Set.of(Pattern.compile("a")));
    assertSameResult(record, stored -> ((PhotoCopies) stored).findKeys());
    assertSameResult(0L, unused -> record.findKeys());
    PhotoCopies copy = (PhotoCopies) runShipped(record, stored -> stored);
    assertThat(copy.findKeys()).containsOnly(true);
    assertThatThrownBy(copy.photos()::clear).isInstanceOf(UnsupportedOperationException.class);
    assertThatThrownBy(() -> runShipped("LABEL", name -> record.photos().get(name).image()[0]++))
        .isInstanceOf(LockstepException.class);
  }

  @Test
  @SuppressWarnings("unchecked")
  void wrapperKeepsTheNaturalOrderOfACollectionWithoutAnEncoding() {
    Map<BigDecimal, Long> rates =
        Collections.unmodifiableMap(
            new ConcurrentSkipListMap<>(Map.of(new BigDecimal("1.50"), 7L)));
    assertSameResult(rates, stored -> ((Map<?, ?>) stored).get(new BigDecimal("1.5")));
    assertSameResult(new BigDecimal("1.5"), weight -> rates.get(weight));
    Set<String> zones = Collections.synchronizedSet(Collections.newSetFromMap(new TreeMap<>()));
    zones.add("north");
    assertSameResult(zones, stored -> ((Set<String>) stored).add("east") + " " + stored);
  }

  @Test
  void wrapperKeepsTheDefaultOrderOfAClojureSortedMap() {
    Map<?, ?> persistentMap = PersistentTreeMap.EMPTY.assoc(1L, "a").assoc(null, "b");
    Map<?, ?> wrapper = Collections.unmodifiableMap(persistentMap);
    assertSameResult(wrapper, stored -> ((Map<?, ?>) stored).get(1));
    assertSameResult(1, key -> wrapper.get(key));
    Map<?, ?> copy = (Map<?, ?>) runShipped(wrapper, stored -> stored);
    assertThat(Arrays.asList(copy.get(1), copy.get(null))).isEqualTo(List.of("a", "b"));
  }

  @Test
  void everyViewThatComparesKeysByIdentityIsRefused() {
    IdentityHashMap<Object, Boolean> map = new IdentityHashMap<>();
    Set<Object> set = Collections.newSetFromMap(map);
    Collections.addAll(set, new UUID(0, 1), new UUID(0, 1));
    for (Object view :
        List.of(
            map.keySet(),
            List.of(map.keySet(), Collections.synchronizedSet(map.keySet())),
            Collections.unmodifiableMap(map).keySet(),
            Collections.unmodifiableMap(Collections.synchronizedMap(map)),
            Collections.unmodifiableSet(set),
            Collections.checkedSet(set, Object.class),
            Collections.synchronizedMap(new IdentityHashMap<>()))) {
      assertThatThrownBy(() -> runShipped(view, stored -> stored))
          .isInstanceOf(LockstepException.class)
          .hasMessageContaining("IdentityHashMap");
      assertThatThrownBy(() -> runShipped(0L, unused -> view.toString()))
          .isInstanceOf(LockstepException.class)
          .hasMessageContaining("IdentityHashMap");
    }
  }

  @Test
  @SuppressWarnings("IdentityHashMapUsage")
  void unmodifiableIdentityMapOfEnumConstantsIsCopied() {
    Map<State, Long> costs =
        Collections.unmodifiableMap(new IdentityHashMap<>(Map.of(State.ON_VAN, 1L)));
    assertSameResult(State.ON_VAN, state -> costs.get(state));
    assertSameResult(costs.keySet(), states -> ((Set<?>) states).contains(State.ON_VAN));
  }

  @Test
  void wrapperKeepsTheComparatorOfACollectionWithoutAnEncoding() {
    Map<String, Boolean> map = new ConcurrentSkipListMap<>(String.CASE_INSENSITIVE_ORDER);
    map.put("north", true);
    Map<String, Boolean> wrapper = Collections.unmodifiableMap(map);
    assertSameResult(wrapper, stored -> ((Map<?, ?>) stored).containsKey("NORTH"));
    assertSameResult("NORTH", zone -> wrapper.containsKey(zone));
    Map<?, ?> persistentMap =
        new PersistentTreeMap(null, String.CASE_INSENSITIVE_ORDER).assoc("north", 1L);
    assertSameResult(
        Collections.unmodifiableMap(persistentMap),
        stored -> ((Map<?, ?>) stored).containsKey("NORTH"));
    Set<String> set = Collections.newSetFromMap(new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
    set.add("north");
    for (Set<String> zones : List.of(wrapper.keySet(), Collections.unmodifiableSet(set))) {
      assertSameResult(zones, stored -> ((Set<?>) stored).contains("NORTH"));
      assertSameResult("NORTH", zone -> zones.contains(zone));
    }
  }

  @Test
  void viewOfAnIdentityMapIsRefused() {
    IdentityHashMap<Object, Object> map = new IdentityHashMap<>();
    map.put(new UUID(0, 1), 1L);
    map.put(new UUID(0, 1), 2L);
    Map<Object, Object> view = Collections.unmodifiableMap(map);
    assertThatThrownBy(() -> runShipped(view, value -> ((Map<?, ?>) value).size()))
        .isInstanceOf(LockstepException.class);
  }

  @Test
  void wrapperOfACollectionWithoutAnEncodingIsCopied() {
    Properties defaults = new Properties();
    defaults.setProperty("south", "2");
    Map<Object, Object> map = new Properties(defaults);
    map.put("north", "1");
    Map<Object, Object> wrapper = Collections.unmodifiableMap(map);
    assertSameResult("north", zone -> wrapper.get(zone));
    assertSameResult(wrapper, stored -> ((Map<?, ?>) stored).get("north"));
  }

  @Test
  void eachOccurrenceOfAnUnmodifiableWrapperIsACopy() {
    List<Long> wrapper = Collections.unmodifiableList(new ArrayList<>(List.of(1L)));
    assertThat(runShipped(List.of(wrapper, wrapper), JavaConstantsTest::clearFirstList))
        .isEqualTo(List.of(List.of(), List.of(1L)));
  }

  @Test
  void repeatedViewIsOneObject() {
    List<Long> view = new ArrayList<>(List.of(1L, 2L)).subList(0, 1);
    assertSameResult(List.of(view, view), JavaConstantsTest::clearFirstList);
  }

  @Test
  void viewIsStoredWithoutTheRestOfItsCollection() {
    Map<String, Object> threads = new HashMap<>(Map.of("main", Thread.currentThread()));
    assertSameResult(List.of(threads.keySet(), new HashMap<>(FEES)), value -> value);
  }

  @Test
  void wrapperKeepsASerializableLambda() {
    assertWrapperIgnoresCase((Comparator<String> & Serializable) String::compareToIgnoreCase);
  }

  @Test
  void wrapperIsRefusedIfItsComparatorCannotBeStored() {
    List<Comparator<? super String>> comparators =
        List.of(
            String::compareToIgnoreCase,
            Comparator.comparing(String::length).reversed(),
            Collator.getInstance());
    for (Comparator<? super String> comparator : comparators) {
      Map<String, Long> rates = new TreeMap<>(comparator);
      rates.put("north", 1L);
      Map<String, Long> wrapper = Collections.unmodifiableMap(rates);
      for (Object value :
          List.of(
              wrapper,
              Collections.synchronizedMap(wrapper),
              Collections.unmodifiableSet(rates.keySet()),
              new RateHolder(wrapper),
              RateTable.DEFAULT)) {
        assertThatThrownBy(() -> runShipped(value, stored -> stored))
            .isInstanceOf(LockstepException.class)
            .hasMessageContaining("the comparator of a sorted collection");
        assertThatThrownBy(() -> runShipped(0L, unused -> value.toString()))
            .isInstanceOf(LockstepException.class)
            .hasMessageContaining("the comparator of a sorted collection");
      }
    }
  }

  private static void assertWrapperIgnoresCase(Comparator<String> comparator) {
    Set<String> zones = new TreeSet<>(comparator);
    zones.add("north");
    Set<String> wrapper = Collections.unmodifiableSet(zones);
    assertSameResult(wrapper, stored -> ((Set<?>) stored).contains("NORTH"));
    assertSameResult("NORTH", zone -> wrapper.contains(zone));
  }

  @Test
  void unmodifiableViewKeepsItsCollection() {
    Map<String, Long> rates = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    rates.put("north", 1L);
    Map<String, Long> view = Collections.unmodifiableMap(Collections.synchronizedMap(rates));
    assertSameResult("NORTH", zone -> view.getOrDefault(zone, 0L));
    List<Long> numbers = new ArrayList<>(List.of(1L));
    assertSameResult(
        List.of(numbers, Collections.unmodifiableList(numbers)), JavaConstantsTest::clearFirstList);
  }

  private static Object clearFirstList(Object lists) {
    ((List<?>) ((List<?>) lists).get(0)).clear();
    return lists;
  }
}
