package lockstep.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import clojure.lang.RT;
import clojure.lang.Var;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import lockstep.async.ReplyGate;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.handle.Procedure;
import lockstep.objects.SampleTypes.Priority;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Asynchronous calls whose data changes before a server's request for a class arrives. */
class ClassRequestTest {
  private static ReplyGate gate;
  private static TestCluster cluster;
  private static LockstepClient client;
  private static long rate;

  @BeforeAll
  static void startCluster() throws Exception {
    gate = new ReplyGate();
    cluster = gate.startCluster();
    client = LockstepClient.connect(cluster.getServerList());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
    gate.close();
  }

  private static AtomHandle<Object> createAtom(String name) {
    AtomHandle<Object> atom = client.atom(name);
    atom.create(Priority.LOW);
    return atom;
  }

  private static Object changeAfterCall(Supplier<CompletableFuture<?>> call, Runnable change) {
    CompletableFuture<?> result;
    gate.holdReplies();
    try {
      result = call.get();
      change.run();
    } finally {
      gate.releaseReplies();
    }
    return result.join();
  }

  @Test
  void updateKeepsItsCapturedValues() {
    AtomHandle<Object> atom = createAtom("update");
    List<String> batch = new ArrayList<>(List.of("sorted"));
    assertThat(changeAfterCall(() -> atom.updateAsync(value -> batch.size()), batch::clear))
        .isEqualTo(1);
  }

  @Test
  void transactionKeepsItsCapturedValues() {
    AtomHandle<Object> atom = createAtom("transaction");
    List<String> batch = new ArrayList<>(List.of("sorted"));
    Supplier<CompletableFuture<?>> call =
        () -> client.transactAsync(() -> atom.update(value -> batch.size()));
    assertThat(changeAfterCall(call, batch::clear)).isEqualTo(1);
  }

  @Test
  void callsKeepTheValuesOfTheirBindings() {
    Var unit = RT.var("lockstep.objects.class-request", "*unit*", "g").setDynamic();
    IFn evaluate = Clojure.var("clojure.core/load-string");
    Object weight =
        evaluate.invoke(
            """
            (ns lockstep.objects.class-request)
            (defrecord Weight [amount] Object (toString [_] (str amount *unit*)))
            (->Weight 1)
            """);
    AtomHandle<Object> first = client.atom("first-weight");
    AtomHandle<Object> second = client.atom("second-weight");
    first.create(weight);
    second.create(weight);
    List<Supplier<CompletableFuture<?>>> calls =
        List.of(
            () -> first.updateAsync(value -> value.toString()),
            () -> client.transactAsync(() -> second.update(value -> value.toString())));
    for (Supplier<CompletableFuture<?>> call : calls) {
      Var.pushThreadBindings(RT.map(unit, "kg"));
      try {
        assertThat(changeAfterCall(call, () -> unit.set("lb"))).isEqualTo("1kg");
      } finally {
        Var.popThreadBindings();
      }
    }
  }

  @Test
  void resubmissionRepeatsTheClockReadingsOfTheRunThatRequestedTheClass() {
    Object label =
        Clojure.var("clojure.core/load-string")
            .invoke(
                """
                (ns lockstep.objects.class-request)
                (defrecord Label [text] Object (toString [_] text))
                (->Label "a")
                """);
    AtomHandle<Object> first = client.atom("first-label");
    AtomHandle<Object> second = client.atom("second-label");
    AtomHandle<Object> marker = client.atom("marker");
    first.create(label);
    second.create(label);
    marker.create(0L);
    List<Supplier<CompletableFuture<?>>> calls =
        List.of(
            () -> first.updateAsync(ClassRequestTest::readClockAroundToString),
            () ->
                client.transactAsync(
                    () -> second.update(ClassRequestTest::readClockAroundToString)));
    for (Supplier<CompletableFuture<?>> call : calls) {
      // The session runs the marker's update between the two submissions of the call.
      List<CompletableFuture<Object>> markerNanos = new ArrayList<>();
      List<?> readings =
          (List<?>)
              changeAfterCall(
                  call, () -> markerNanos.add(marker.updateAsync(value -> System.nanoTime())));
      assertThat((Long) markerNanos.get(0).join())
          .isBetween((Long) readings.get(0), (Long) readings.get(2));
    }
  }

  private static Object readClockAroundToString(Object value) {
    return List.of(System.nanoTime(), value.toString(), System.nanoTime());
  }

  @Test
  void updateKeepsTheRootsOfItsVars() {
    AtomHandle<Object> atom = createAtom("var");
    Var variable = RT.var("lockstep.objects.class-request", "rate", 1L);
    IFn function =
        (IFn)
            Clojure.var("clojure.core/load-string")
                .invoke("(fn [_] lockstep.objects.class-request/rate)");
    Supplier<CompletableFuture<?>> call = () -> client.executeAsync(Procedure.SWAP, atom, function);
    assertThat(changeAfterCall(call, () -> variable.bindRoot(2L))).isEqualTo(1L);
    assertThat((Object) call.get().join()).isEqualTo(2L);
  }

  @Test
  void updateFailsWithNoEffectIfAStaticFieldHasChanged() {
    AtomHandle<Object> atom = createAtom("static");
    assertThatThrownBy(() -> changeAfterCall(() -> atom.updateAsync(value -> rate), () -> rate++))
        .hasMessageContaining("had no effect");
    assertThat(atom.get()).isEqualTo(Priority.LOW);
  }
}
