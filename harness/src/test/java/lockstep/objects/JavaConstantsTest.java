package lockstep.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.handle.LockstepException;
import lockstep.handle.UpdateFunction;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares lambdas that use static fields, records and enums with their local execution. */
@SuppressWarnings({"ImmutableEnumChecker", "ReferenceEquality"})
class JavaConstantsTest {
  private static final Map<Tariff, Long> SURCHARGES = Map.of(Tariff.EXPRESS, 30L);
  private static final Set<DepotCode> DEPOTS = Set.of(DepotCode.DEFAULT, new DepotCode("B2"));
  private static final long[] RATES = {1, 2};
  private static final String[] LABELS = {"a"};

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
  @ExpectedToFail(
      value = "concurrent calls can see a change that a function makes and undoes through a view",
      withExceptions = AssertionError.class)
  void changeThroughAViewIsRefusedEvenIfItIsUndone() {
    assertRefused(
        unused -> {
          List<String> view = Arrays.asList(LABELS);
          return view.set(0, view.set(0, "changed"));
        });
  }

  @Test
  @ExpectedToFail(
      value = "a stored Java record changes if its constructor is not idempotent",
      withExceptions = AssertionError.class)
  void storedRecordKeepsItsFields() {
    assertSameResult(new DepotCode("A1"), code -> code);
  }

  @Test
  void storedValueHasItsClassIfTheFunctionUsesOnlyStaticMembers() {
    assertSameResult(Status.IN_TRANSIT, Status::formatLabel);
    assertSameResult(new Scan(1), Scan.createFormatter());
  }

  @Test
  @ExpectedToFail(
      value = "a stored view no longer follows the collection behind it",
      withExceptions = AssertionError.class)
  void storedViewFollowsItsCollection() {
    List<Long> numbers = new ArrayList<>(List.of(1L));
    assertSameResult(List.of(numbers.subList(0, 1), numbers), JavaConstantsTest::clearFirstList);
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
