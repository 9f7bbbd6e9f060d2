package lockstep.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.lang.PersistentTreeMap;
import java.io.Serializable;
import java.math.BigDecimal;
import java.text.Collator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedList;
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
      title = "manifest " + title;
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

  record ZoneTable(Map<String, List<Long>> zones) {
    static final ZoneTable DEFAULT = new ZoneTable(Map.of("north", List.of(7L)));

    ZoneTable {
      Map<String, List<Long>> copy = new TreeMap<>(String::compareToIgnoreCase);
      zones.forEach((name, codes) -> copy.put(name, new ArrayList<>(codes)));
      zones = Collections.unmodifiableMap(copy);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Warehouse(byte[] image, List<Integer> visits) {}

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
    assertThatThrownBy(() -> runShipped(0L, function))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("other calls share");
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
  void mapMayHoldItsOwnKeySet() {
    Map<String, Object> row = new HashMap<>();
    row.put("columns", row.keySet());
    assertSameResult(List.of(row), rows -> rows);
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
  void storedRecordKeepsItsFields() {
    assertSameResult(new DepotCode("A1"), code -> code);
    assertSameResult(new DepotCode("A1"), code -> ((DepotCode) code).text());
    assertSameResult(new Measurement(2, 2, 1, true, 'a'), measurement -> measurement);
    assertSameResult(new Barcode("12"), barcode -> barcode);
    assertSameResult(
        new RoundTrip(new ArrayList<>(List.of("north")), List.of(new ArrayList<>())), trip -> trip);
  }

  @Test
  void storedRecordKeepsTheCollectionsOfANestedRecord() {
    assertSameResult(new Tour(List.of(new Itinerary(new ArrayList<>()))), tour -> tour);
  }

  @Test
  void storedRecordKeepsItsUnmodifiableCopy() {
    Manifest manifest = new Manifest("A", List.of("box"));
    Manifest decoded = (Manifest) runShipped(manifest, value -> value);
    assertThat(decoded).isEqualTo(manifest);
    assertThat(decoded.items()).isUnmodifiable();
  }

  @Test
  void storedValueHasItsClassIfTheFunctionUsesOnlyStaticMembers() {
    assertSameResult(Status.IN_TRANSIT, Status::formatLabel);
    assertSameResult(new Scan(1), Scan.createFormatter());
  }

  @Test
  void storedViewFollowsItsCollection() {
    List<Long> numbers = new ArrayList<>(List.of(1L));
    assertSameResult(List.of(numbers.subList(0, 1), numbers), JavaConstantsTest::clearFirstList);
    List<Long> queue = new LinkedList<>(List.of(1L, 2L, 3L, 4L));
    assertViewIsLinked(queue.subList(1, 4).subList(1, 2), queue);
    Map<String, Long> fees = new HashMap<>(FEES);
    assertViewIsLinked(fees.keySet(), fees);
    TreeMap<Long, Long> prices = new TreeMap<>(Map.of(1L, 1L, 2L, 2L, 3L, 3L, 4L, 4L));
    assertViewIsLinked(prices.subMap(1L, false, 3L, true).descendingKeySet(), prices);
    TreeSet<Long> hours = new TreeSet<>(Set.of(1L, 2L, 3L, 4L));
    assertViewIsLinked(hours.tailSet(3L), hours);
    assertViewIsLinked(hours.headSet(4L, false).descendingSet(), hours);
    String[] labels = {"a"};
    assertSameResult(
        List.of(Arrays.asList(labels), labels),
        pair -> {
          ((String[]) ((List<?>) pair).get(1))[0] = "b";
          return ((List<?>) pair).get(0);
        });
  }

  /** Stores both as captured locals, which a second call then changes through {@code view}. */
  private static void assertViewIsLinked(Collection<?> view, Object source) {
    AtomHandle<Object> atom = client.atom(UUID.randomUUID().toString());
    atom.create(0L);
    atom.update(unused -> List.of(view, source));
    Object result = atom.update(JavaConstantsTest::removeFirstElement);
    assertThat(result).hasToString(removeFirstElement(List.of(view, source)).toString());
  }

  private static Object removeFirstElement(Object collections) {
    Iterator<?> iterator = ((Collection<?>) ((List<?>) collections).get(0)).iterator();
    iterator.next();
    iterator.remove();
    return collections;
  }

  @Test
  void recordKeepsTheComparatorThatItsConstructorSets() {
    RateTable captured = new RateTable(Map.of("north", 8L));
    assertSameResult("NORTH", zone -> captured.rates().get(zone));
    assertSameResult("NORTH", zone -> RateTable.DEFAULT.rates().get(zone));
    assertSameResult(captured, table -> ((RateTable) table).rates().get("NORTH"));
  }

  @Test
  void recordThatCopiesItsElementsKeepsItsComparator() {
    ZoneTable captured = new ZoneTable(Map.of("north", List.of(5L)));
    assertSameResult("NORTH", zone -> captured.zones().get(zone));
    assertSameResult("NORTH", zone -> ZoneTable.DEFAULT.zones().get(zone));
    assertThatThrownBy(() -> runShipped("NORTH", zone -> captured.zones().get(zone).add(1L)))
        .isInstanceOf(LockstepException.class);
    assertThatThrownBy(
            () -> runShipped("NORTH", zone -> ZoneTable.DEFAULT.zones().get(zone).add(1L)))
        .isInstanceOf(LockstepException.class);
  }

  @Test
  void largeArgumentOfAnotherRecordDoesNotDelayTheUndoOfAWrite() {
    List<Integer> visits = new ArrayList<>();
    Waypoint last = new Waypoint(Waypoint.LAST_ID, visits);
    assertSameResult(
        List.of(
            new Warehouse(new byte[300_000], visits),
            last,
            new HashSet<>(List.of(new Waypoint(1, visits)))),
        value -> {
          Set<?> waypoints = (Set<?>) ((List<?>) value).get(2);
          return waypoints.contains(waypoints.iterator().next());
        });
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
  void lateWriteToALargeSharedArgumentOfACallIsUndone() {
    List<Waypoint> waypoints = createWaypointsWithSharedVisits();
    assertSameResult(0L, unused -> waypoints.get(0).visits().size());
  }

  @Test
  void lateWriteToALargeSharedArgumentOfAConstantIsRefused() {
    assertThatThrownBy(() -> runShipped(0L, unused -> Timetable.WAYPOINTS.size()))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("Waypoint modifies");
  }

  @Test
  void lateWriteToALargeSharedArgumentOfAStoredValueIsUndone() {
    List<Waypoint> waypoints = createWaypointsWithSharedVisits();
    Set<Waypoint> hashedAfterWrite = Set.of(waypoints.get(0));
    List<Object> value = List.of(waypoints, hashedAfterWrite);
    UpdateFunction<Object> inspect =
        stored -> {
          Waypoint first = (Waypoint) ((List<?>) ((List<?>) stored).get(0)).get(0);
          return List.of(
              first.visits().size(), ((Set<?>) ((List<?>) stored).get(1)).contains(first));
        };
    assertSameResult(value, inspect);
    assertThat(inspect.apply(runShipped(value, stored -> stored))).isEqualTo(inspect.apply(value));
  }

  record Parcel(int id, Set<Integer> pendingIds) {
    Parcel {
      pendingIds.add(id);
    }
  }

  @Test
  void updateThatCausesALateWriteLeavesAReadableValue() {
    Set<Integer> pendingIds = new HashSet<>();
    AtomHandle<List<Parcel>> atom = client.atom(UUID.randomUUID().toString());
    atom.create(IntStream.range(0, 600).mapToObj(id -> new Parcel(id, pendingIds)).toList());
    for (int removedId : List.of(599, 598)) {
      atom.update(
          parcels -> {
            parcels.get(0).pendingIds().remove(removedId);
            return parcels;
          });
      assertThat(atom.getValue().get(0).pendingIds()).hasSize(removedId).doesNotContain(removedId);
    }
  }

  record ArrayHeaders(Map<String, String[]> values) implements Serializable {
    ArrayHeaders {
      Map<String, String[]> copy = new TreeMap<>(String::compareToIgnoreCase);
      values.forEach((name, array) -> copy.put(name, array.clone()));
      values = Collections.unmodifiableMap(copy);
    }
  }

  @Test
  void recordThatClonesArraysKeepsItsComparator() {
    assertSameResult(
        new ArrayHeaders(Map.of("Accept", new String[] {"text"})),
        value -> ((ArrayHeaders) value).values().containsKey("ACCEPT"));
  }

  record DeepCopies(Map<String, Object> values, Set<byte[]> digests) {
    DeepCopies {
      Map<String, Object> valueCopies = new TreeMap<>(String::compareToIgnoreCase);
      values.forEach((name, value) -> valueCopies.put(name, copyValue(value)));
      values = Collections.unmodifiableMap(valueCopies);
      Set<byte[]> digestCopies = new TreeSet<>((left, right) -> left[0] - right[0]);
      digests.forEach(digest -> digestCopies.add(digest.clone()));
      digests = Collections.unmodifiableSet(digestCopies);
    }

    private static Object copyValue(Object value) {
      if (value instanceof Map<?, ?> map) {
        Map<Object, Object> copy = new HashMap<>();
        map.forEach((key, element) -> copy.put(key, copyValue(element)));
        return Collections.unmodifiableMap(copy);
      }
      return value instanceof byte[] bytes
          ? bytes.clone()
          : new ArrayDeque<>((Collection<?>) value);
    }

    List<Boolean> findKeys() {
      return List.of(values.containsKey("NORTH"), digests.contains(new byte[] {1}));
    }
  }

  @Test
  void recordThatCopiesElementsWithoutEqualsKeepsItsComparators() {
    for (Object element :
        List.of(new byte[] {2}, List.of(1L), Map.of("a", new byte[] {2}, "b", new byte[] {3}))) {
      DeepCopies record = new DeepCopies(Map.of("north", element), Set.of(new byte[] {1}));
      assertSameResult(record, stored -> ((DeepCopies) stored).findKeys());
      assertSameResult(0L, unused -> record.findKeys());
      assertThat(((DeepCopies) runShipped(record, stored -> stored)).findKeys()).containsOnly(true);
    }
    ArrayHeaders captured = new ArrayHeaders(Map.of("Accept", new String[] {"text"}));
    assertThatThrownBy(() -> runShipped("ACCEPT", name -> captured.values().get(name)[0] = "xml"))
        .isInstanceOf(LockstepException.class);
  }

  record ReversedDigests(Map<String, byte[]> digests) {
    ReversedDigests {
      Map<String, byte[]> original = digests;
      List<String> names = new ArrayList<>(original.keySet());
      Collections.reverse(names);
      Map<String, byte[]> copy = new LinkedHashMap<>();
      names.forEach(name -> copy.put(name, original.get(name).clone()));
      digests = Collections.unmodifiableMap(copy);
    }
  }

  @Test
  void storedRecordKeepsAnUnmodifiableCopyOfArraysInAnotherOrder() {
    AtomHandle<ReversedDigests> atom = client.atom(UUID.randomUUID().toString());
    atom.create(new ReversedDigests(Map.of("a", new byte[] {1}, "b", new byte[] {2})));
    Map<String, byte[]> digests = atom.getValue().digests();
    assertThat(digests.get("b")).containsExactly(2);
    assertThatThrownBy(digests::clear).isInstanceOf(UnsupportedOperationException.class);
  }

  record DoubledRates(Map<String, Long> rates) {
    DoubledRates {
      Map<String, Long> copy = new TreeMap<>(String::compareToIgnoreCase);
      rates.forEach((zone, rate) -> copy.put(zone, 2 * rate));
      rates = Collections.unmodifiableMap(copy);
    }
  }

  @Test
  void recordThatChangesTheValuesOfASortedMapKeepsThemAndItsComparator() {
    DoubledRates record = new DoubledRates(Map.of("north", 1L));
    assertSameResult(record, stored -> ((DoubledRates) stored).rates().get("NORTH"));
    assertSameResult("NORTH", zone -> record.rates().get(zone));
    assertThat(((DoubledRates) runShipped(record, stored -> stored)).rates().get("NORTH"))
        .isEqualTo(2L);
  }

  record NumberedHops(Map<String, Long> hops) {
    NumberedHops {
      Map<String, Long> copy = new TreeMap<>(String::compareToIgnoreCase);
      copy.putAll(hops);
      copy.put("hop-" + hops.size(), 1L);
      hops = Collections.unmodifiableMap(copy);
    }
  }

  record NegatedRanking(Map<String, Long> scores) {
    NegatedRanking {
      Map<String, Long> negated = new HashMap<>();
      scores.forEach((name, score) -> negated.put(name, -score));
      Map<String, Long> copy = new TreeMap<>(Comparator.comparing(negated::get));
      copy.putAll(negated);
      scores = Collections.unmodifiableMap(copy);
    }
  }

  @Test
  void recordIsRefusedIfItsConstructorChangesTheKeysOrTheOrderOfASortedMap() {
    Map<String, Long> map = Map.of("north", 1L, "south", 2L);
    for (Object record : List.of(new NumberedHops(map), new NegatedRanking(map))) {
      assertThatThrownBy(() -> runShipped(record, stored -> stored))
          .isInstanceOf(LockstepException.class)
          .hasMessageContaining("the comparator of a sorted collection");
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Photo(byte[] image) {}

  record PhotoCopies(Map<String, Photo> photos, Set<Pattern> patterns) {
    PhotoCopies {
      Map<String, Photo> photoCopies = new TreeMap<>(String::compareToIgnoreCase);
      photos.forEach((name, photo) -> photoCopies.put(name, new Photo(photo.image().clone())));
      photos = Collections.unmodifiableMap(photoCopies);
      Set<Pattern> patternCopies = new TreeSet<>(Comparator.comparing(Pattern::pattern));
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
  void overlappingViewsFollowEachOther() {
    TreeSet<Long> hours = new TreeSet<>(HOURS);
    assertSameResult(
        List.of(hours.headSet(5L), hours.headSet(9L)), JavaConstantsTest::removeFirstElement);
    TreeSet<Long> minutes = new TreeSet<>(Comparator.reverseOrder());
    minutes.addAll(List.of(1L, 2L, 3L, 4L));
    assertViewIsLinked(minutes.tailSet(3L, true), minutes.headSet(3L, true).descendingSet());
    TreeMap<Long, Object> prices =
        new TreeMap<>(Map.of(1L, new Object(), 2L, 2L, 3L, 3L, 4L, new Object()));
    assertViewIsLinked(prices.tailMap(3L).keySet(), prices.subMap(2L, 4L));
    assertViewIsLinked(prices.descendingKeySet(), prices.keySet());
  }

  @SuppressWarnings("unchecked")
  private static Object replaceInFirstList(Object lists) {
    ((List<List<Object>>) lists).get(0).set(1, 0L);
    return lists.toString();
  }

  @Test
  void overlappingListsShareOnlyTheirOwnElements() {
    List<Object> list = new ArrayList<>(List.of(new Object(), 1L, 2L, 3L, new Object(), 5L));
    assertSameResult(
        List.of(
            list.subList(1, 3),
            Collections.unmodifiableList(list.subList(2, 4)),
            list.subList(5, 6)),
        JavaConstantsTest::replaceInFirstList);
    Long[] numbers = {1L, 2L};
    assertSameResult(
        List.of(Arrays.asList(numbers), Arrays.asList(numbers)),
        JavaConstantsTest::replaceInFirstList);
    Long[] digits = {1L, 2L};
    assertSameResult(
        List.of(Arrays.asList(digits), Arrays.asList(digits).subList(1, 2)),
        JavaConstantsTest::replaceInFirstList);
  }

  @Test
  void disjointOrUnmodifiableViewsAreCopies() {
    List<Long> list = new ArrayList<>(List.of(1L, 2L));
    List<Long> wrapper = Collections.unmodifiableList(list);
    List<Long> immutable = List.copyOf(list);
    for (Object views :
        List.of(
            List.of(list.subList(0, 1), list.subList(1, 2)),
            List.of(wrapper.subList(0, 2), wrapper.subList(1, 2)),
            List.of(immutable.subList(0, 2), immutable.subList(1, 2)))) {
      assertThat(runShipped(views, JavaConstantsTest::clearFirstList)).hasToString("[[], [2]]");
    }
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
              List.of(RateTable.DEFAULT, RateTable.DEFAULT.rates()))) {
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
