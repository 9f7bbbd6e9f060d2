package lockstep.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import lockstep.function.verifier.VerificationException;
import lockstep.handle.UpdateFunction;
import lockstep.value.MissingClassError;
import lockstep.value.TestHandles;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueCodec;
import org.junit.jupiter.api.Test;

class JavaLambdaTest {
  private static final ValueCodec CODEC = TestServer.ENCODER.createValueCodec(TestHandles.INSTANCE);
  private static final Map<String, Long> PRICES = Map.of("tyre", 80L);
  private static long surcharge = 1;

  private long mutableField;

  enum Status {
    WAITING(1),
    DELIVERED(2) {
      @Override
      Status getNext() {
        return WAITING;
      }
    };

    final int code;

    Status(int code) {
      this.code = code;
    }

    Status getNext() {
      return DELIVERED;
    }
  }

  sealed interface Shape {
    int getArea();

    default int getDoubleArea() {
      return 2 * getArea();
    }
  }

  record Square(int side) implements Shape {
    @Override
    public int getArea() {
      return side * side;
    }
  }

  record Parcel(String id, int attempts, Status status, List<String> notes) {
    Parcel advance() {
      return new Parcel(id, attempts + 1, status.getNext(), notes);
    }

    boolean deleteLabel() {
      return new File(id).delete();
    }
  }

  abstract static class Rule {
    private final long base;

    Rule(long base) {
      this.base = base;
    }

    abstract long getFactor();

    private long computeAmount(long value) {
      return base + value * getFactor();
    }
  }

  static final class Multiplier extends Rule {
    private final long factor;

    Multiplier(long base, long factor) {
      super(base);
      this.factor = factor;
    }

    @Override
    long getFactor() {
      return factor;
    }
  }

  private static long addPrice(long total) {
    return total + PRICES.get("tyre") + surcharge;
  }

  private static boolean deleteFile(String name) {
    return new File(name).delete();
  }

  @SuppressWarnings("unchecked")
  private static <T> T runShipped(UpdateFunction<T> function, T state) {
    CapturedCall call = TestServer.ENCODER.encode(function);
    LinkedBundle linked = TestServer.linkCall(call);
    var shipped = (UpdateFunction<Object>) linked.decodeCall(call.call().payload()).values()[0];
    ValueCodec serverCodec = linked.getValueCodec();
    try {
      return (T)
          CODEC.decode(serverCodec.encode(shipped.apply(serverCodec.decode(CODEC.encode(state)))));
    } catch (MissingClassError e) {
      assertThat(
              TestServer.ENCODER.acceptClassRequest(
                  call.requestedClasses(), ClassRequests.createRequest(e, "")))
          .isTrue();
      return runShipped(function, state);
    }
  }

  private static <T> void assertSameResult(UpdateFunction<T> function, T state) {
    assertThat(runShipped(function, state)).isEqualTo(function.apply(state));
  }

  @Test
  void shipsCapturedVariables() {
    for (int count = 0; count < 2; count++) {
      int amount = count;
      double ratio = count / 2.0;
      String label = "x" + count;
      UpdateFunction<String> inner = text -> text + ratio;
      assertSameResult(text -> inner.apply(text + amount + label), "a");
    }
  }

  @Test
  void shipsMethodReferences() {
    assertSameResult(JavaLambdaTest::addPrice, 1L);
    assertSameResult(String::trim, " a ");
    assertSameResult("prefix"::concat, "a");
    assertSameResult(Math::abs, -1);
    JavaLambdaTest.<List<Long>>assertSameResult(ArrayList::new, List.of(1L));
    Rule rule = new Multiplier(1, 3);
    assertSameResult(rule::computeAmount, 5L);
  }

  @Test
  void followsChangesToStaticFields() {
    UpdateFunction<Long> function = total -> addPrice(total);
    assertSameResult(function, 0L);
    surcharge++;
    assertSameResult(function, 0L);
  }

  @Test
  void shipsInnerLambdasAndClasses() {
    assertSameResult(createRestockFunction(), Map.of("tyre", 1L));
  }

  private static UpdateFunction<Map<String, Long>> createRestockFunction() {
    return stock -> {
      Map<String, Long> copy = new HashMap<>(stock);
      copy.merge("tyre", 2L, Long::sum);
      copy.replaceAll((item, count) -> addPrice(count));
      LongUnaryOperator negation =
          new LongUnaryOperator() {
            @Override
            public long applyAsLong(long value) {
              return -value * stock.size();
            }
          };
      copy.put("other", negation.applyAsLong(new Multiplier(1, 2).getFactor()));
      return copy;
    };
  }

  @Test
  void shipsRecordsAndEnums() {
    Parcel parcel = new Parcel("p", 1, Status.DELIVERED, List.of("fragile"));
    assertSameResult(Parcel::advance, parcel);
    assertSameResult(text -> parcel + text + parcel.equals(parcel.advance()), "");
    assertSameResult(status -> Status.valueOf(status.getNext().name()), Status.WAITING);
    assertSameResult(
        name ->
            switch (Status.valueOf(name)) {
              case WAITING -> "waiting";
              case DELIVERED -> "code " + Status.DELIVERED.code;
            },
        "DELIVERED");
    JavaLambdaTest.<Object>assertSameResult(
        shape -> ((Shape) shape).getDoubleArea(), new Square(3));
  }

  @Test
  void preservesRecordsAndEnumsThatTheFunctionDoesNotName() {
    Parcel parcel = new Parcel("p", 1, Status.DELIVERED, List.of());
    JavaLambdaTest.<Object>assertSameResult(value -> value, parcel);
  }

  @Test
  void storesJavaComparators() {
    for (Comparator<String> order :
        List.<Comparator<String>>of(
            Comparator.naturalOrder(), Collections.reverseOrder(), new LengthOrder())) {
      TreeSet<String> state = new TreeSet<>(order);
      state.addAll(List.of("ccc", "b"));
      UpdateFunction<List<Object>> function =
          sets -> {
            @SuppressWarnings("unchecked")
            TreeSet<String> set = (TreeSet<String>) sets.get(0);
            set.add("aa");
            return new ArrayList<>(set);
          };
      assertSameResult(function, List.of(state));
    }
  }

  static final class LengthOrder implements Comparator<String> {
    @Override
    public int compare(String first, String second) {
      return Integer.compare(first.length(), second.length());
    }
  }

  @Test
  void refusesWhatCannotBeShipped() {
    LongUnaryOperator notSerializable = value -> value;
    assertThatThrownBy(() -> runShipped(value -> notSerializable.applyAsLong(value), 1L))
        .isInstanceOf(UnencodableValueException.class)
        .hasMessageContaining("must be Serializable");
    assertThatThrownBy(() -> runShipped(value -> value + mutableField++, 1L))
        .isInstanceOf(UnencodableValueException.class)
        .hasMessageContaining("mutableField is mutable");
    assertThatThrownBy(() -> runShipped(name -> name + deleteFile(name), "absent"))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining("java.io.File");
  }

  private static final class Registry {
    static final Map<String, Long> FEES = new HashMap<>();
    static long baseFee;
  }

  private static final class IslandFees {
    static {
      Registry.FEES.put("island", 900L);
    }

    static long getFee() {
      return Registry.FEES.getOrDefault("island", 0L);
    }
  }

  private static final class LateFees {
    static {
      Registry.baseFee = 7;
      Registry.FEES.put("late", 30L);
    }
  }

  private static final class BrokenFees {
    static {
      Registry.baseFee = Long.parseLong("none");
    }

    static long getFee() {
      return 1;
    }
  }

  private static Object createLateFees() {
    return new LateFees();
  }

  private static long addLateFees(long total) {
    return createLateFees() == null ? 0 : total;
  }

  @Test
  void runsTheInitializerOfACalledClassBeforeCapturingStaticFields() {
    assertThat(runShipped(unused -> IslandFees.getFee(), 0L)).isEqualTo(900);
    // The capture reaches these static fields before it reaches the constructor.
    assertThat(
            runShipped(
                total -> addLateFees(total) + Registry.baseFee + Registry.FEES.get("late"), 0L))
        .isEqualTo(37);
  }

  @Test
  void refusesAClassWhoseInitializerThrows() {
    assertThatThrownBy(() -> runShipped(unused -> BrokenFees.getFee(), 0L))
        .isInstanceOf(UnencodableValueException.class)
        .hasMessageContaining("cannot initialize")
        .hasMessageContaining("BrokenFees");
  }
}
