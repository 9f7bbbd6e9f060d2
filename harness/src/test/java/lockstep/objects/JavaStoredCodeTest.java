package lockstep.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.handle.LockstepException;
import lockstep.handle.RefHandle;
import lockstep.handle.Validator;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stored Java validators and comparators, whose bundles have other classes than the calls. */
class JavaStoredCodeTest {
  private static TestCluster cluster;
  private static LockstepClient client;

  enum State {
    OPEN,
    CLOSED
  }

  record Weight(long grams) {}

  interface Cargo {
    Weight getWeight();

    default boolean isHeavierThan(Cargo other) {
      return getWeight().grams() > other.getWeight().grams();
    }

    default void appendLabel(List<String> labels) {
      labels.add("cargo");
    }
  }

  interface StackableCargo extends Cargo {}

  record Pallet(long kilograms) implements StackableCargo {
    @Override
    public Weight getWeight() {
      return new Weight(Math.multiplyExact(1000, kilograms));
    }
  }

  record Stack(Cargo top, Cargo bottom) implements Cargo {
    @Override
    public Weight getWeight() {
      return new Weight(top.getWeight().grams() + bottom.getWeight().grams());
    }
  }

  enum Container implements Cargo {
    SMALL,
    LARGE {
      @Override
      public Weight getWeight() {
        return new Weight(9000);
      }
    };

    @Override
    public Weight getWeight() {
      return new Weight(500);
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

  private static <T> AtomHandle<T> createAtom(T value, Validator<T> validator) {
    AtomHandle<T> atom = client.atom(UUID.randomUUID().toString());
    atom.create(value, validator);
    return atom;
  }

  private static void assertInvalid(Runnable write) {
    assertThatThrownBy(write::run)
        .isInstanceOf(IllegalStateException.class)
        .hasMessage("Invalid reference state");
  }

  @Test
  void validatorReadsTheEnumConstantOfAnotherRef() {
    RefHandle<State> state = client.ref("state");
    RefHandle<Long> stock = client.ref("stock");
    state.create(State.CLOSED);
    stock.create(0L, count -> count == 0 || state.getValue() == State.OPEN);
    assertInvalid(() -> client.transact(() -> stock.update(count -> count + 5)));
    client.transact(() -> state.update(unused -> State.OPEN));
    assertThat((long) client.transact(() -> stock.update(count -> count + 5))).isEqualTo(5);
  }

  @Test
  void validatorUsesRecordsAndEnumsThroughTheirInterface() {
    AtomHandle<Object> load =
        createAtom(
            null, value -> !(value instanceof Cargo cargo && cargo.getWeight().grams() > 3000));
    for (Cargo light :
        List.of(new Pallet(3), Container.SMALL, new Stack(Container.SMALL, new Pallet(2)))) {
      load.reset(light);
      assertThat(load.getValue()).isEqualTo(light);
    }
    for (Cargo heavy :
        List.of(new Pallet(4), Container.LARGE, new Stack(new Pallet(2), new Pallet(2)))) {
      assertInvalid(() -> load.reset(heavy));
    }
    assertInvalid(() -> load.update(stack -> new Stack((Cargo) stack, new Pallet(1))));
    assertThatThrownBy(() -> load.reset(new Pallet(Long.MAX_VALUE)))
        .isInstanceOf(ArithmeticException.class);
  }

  @Test
  void validatorComparesRecordsWhoseClassItLacks() {
    AtomHandle<List<Cargo>> loads =
        createAtom(
            List.of(),
            list ->
                new HashSet<>(list).size() == list.size()
                    && (list.isEmpty() || !list.get(1).isHeavierThan(list.get(0))));
    loads.reset(List.of(new Pallet(2), new Pallet(1)));
    assertInvalid(() -> loads.reset(List.of(new Pallet(1), new Pallet(2))));
    assertInvalid(() -> loads.reset(List.of(new Pallet(1), new Pallet(1))));
  }

  @Test
  void methodOfSuchARecordThatModifiesItsArgumentIsRefused() {
    AtomHandle<Cargo> load =
        createAtom(
            null,
            cargo -> {
              List<String> labels = new ArrayList<>();
              if (cargo != null) {
                cargo.appendLabel(labels);
              }
              return labels.isEmpty();
            });
    assertThatThrownBy(() -> load.reset(new Pallet(1)))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("modifies an argument");
    assertThat(load.getValue()).isNull();
  }

  @Test
  void comparatorUsesRecordsThroughTheirInterface() {
    Comparator<Cargo> byWeight =
        (Comparator<Cargo> & Serializable)
            (left, right) -> Long.compare(left.getWeight().grams(), right.getWeight().grams());
    AtomHandle<TreeSet<Cargo>> loads = createAtom(new TreeSet<>(byWeight), null);
    loads.updateVoid(
        set -> {
          set.addAll(List.of(new Pallet(5), Container.SMALL, new Pallet(1)));
          return set;
        });
    TreeSet<Cargo> stored = loads.getValue();
    assertThat(new ArrayList<>(stored))
        .containsExactly(Container.SMALL, new Pallet(1), new Pallet(5));
    assertThat(stored.higher(new Pallet(2))).isEqualTo(new Pallet(5));
  }

  static class DamageException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  static final class WaterDamageException extends DamageException {
    private static final long serialVersionUID = 1;
  }

  @Test
  void validatorRecognizesTheSubclassOfAnException() {
    AtomHandle<Object> report = createAtom(null, value -> !(value instanceof DamageException));
    assertInvalid(() -> report.reset(new DamageException()));
    assertInvalid(() -> report.reset(new WaterDamageException()));
  }

  private static List<Long> subtractInPlace(List<Long> stock, long count) {
    stock.set(0, stock.get(0) - count);
    return stock;
  }

  private static AtomHandle<List<Long>> createStock() {
    return createAtom(new ArrayList<>(List.of(10L)), stock -> stock.get(0) >= 0);
  }

  @Test
  void refusedUpdateInPlaceHasNoEffect() {
    AtomHandle<List<Long>> stock = createStock();
    List<Long> counts =
        client.transact(
            () -> {
              List<Long> results = new ArrayList<>();
              for (long count : new long[] {100, 3, 100, 2, 100}) {
                try {
                  results.add(stock.update(list -> subtractInPlace(list, count)).get(0));
                } catch (IllegalStateException refusal) {
                  results.add(stock.getValue().get(0));
                }
              }
              return results;
            });
    assertThat(counts).containsExactly(10L, 7L, 7L, 5L, 5L);
    assertThat(stock.getValue()).containsExactly(5L);
  }

  @Test
  void modificationAfterAnUpdateIsValidated() {
    AtomHandle<List<Long>> stock = createStock();
    assertInvalid(() -> client.transact(() -> subtractInPlace(stock.update(list -> list), 100)));
    assertThat(stock.getValue()).containsExactly(10L);
    client.transact(() -> subtractInPlace(stock.update(list -> list), 1));
    assertThat(stock.getValue()).containsExactly(9L);
  }

  @Test
  void refusedUpdateAfterManyWritesDoesNotCommit() {
    AtomHandle<List<Long>> stock = createStock();
    assertInvalid(
        () ->
            client.transact(
                () -> {
                  for (long count = 0; count < 20_000; count++) {
                    stock.updateVoid(
                        list -> {
                          list.add(1_000_000L);
                          return list;
                        });
                  }
                  try {
                    return stock.update(list -> subtractInPlace(list, 100));
                  } catch (IllegalStateException refusal) {
                    return null;
                  }
                }));
    assertThat(stock.getValue()).containsExactly(10L);
  }

  @Test
  @ExpectedToFail(
      value = "each write converts the whole value for a validator that has an exception class",
      withExceptions = LockstepException.class)
  void validatorWithAnExceptionClassAllowsManyWritesOfALargeValue() {
    AtomHandle<List<Long>> stock = client.atom("stock-with-an-exception-class");
    stock.create(
        new ArrayList<>(Collections.nCopies(100_000, 1_000L)),
        list -> {
          if (list.isEmpty()) {
            throw new EmptyStockException();
          }
          return true;
        });
    client.transact(
        () -> {
          for (int count = 0; count < 5_000; count++) {
            stock.updateVoid(list -> subtractInPlace(list, 1));
          }
          return null;
        });
    assertThat(stock.getValue().get(0)).isEqualTo(-4_000L);
  }

  private static final class EmptyStockException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
