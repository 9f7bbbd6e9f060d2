package lockstep.objects;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import lockstep.client.ClientOptions;
import lockstep.client.LockstepClient;
import lockstep.client.Snapshot;
import lockstep.client.ValidatorReplacement;
import lockstep.handle.AtomHandle;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.RefHandle;
import lockstep.handle.ReferenceHandle;
import lockstep.handle.Store;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class JavaApiTest {
  private static TestCluster cluster;
  private static LockstepClient client;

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

  @Test
  void updatesAnAtomWithLambdas() {
    AtomHandle<Long> counter = client.atom("counter");
    assertThat(counter.create(0L, value -> value < 100)).isTrue();
    long step = 5;
    assertThat(counter.update(value -> value + step)).isEqualTo(5);
    assertThat(counter.updateAsync(JavaApiTest::multiplyByTwo).join()).isEqualTo(10);
    assertThat(counter.getAndUpdate(value -> value - 1)).isEqualTo(10);
    assertThat(counter.compareAndSetAsync(9L, 50L).join()).isTrue();
    assertThatThrownBy(() -> counter.update(JavaApiTest::multiplyByTwo))
        .isInstanceOf(IllegalStateException.class);
    assertThat(counter.getValueAsync().join()).isEqualTo(50);
    counter.replaceValidator(value -> value <= 100);
    assertThat(counter.update(JavaApiTest::multiplyByTwo)).isEqualTo(100);
    assertThatThrownBy(() -> counter.replaceValidator(value -> value < 0))
        .isInstanceOf(IllegalStateException.class);
    counter.delete();
    assertErrorType(counter::getValue, ErrorType.NOT_FOUND);
  }

  private static final class OutOfStockException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Test
  void transactionCatchesTheExceptionOfAValidatorByItsClass() {
    AtomHandle<Long> stock = client.atom("validated-stock");
    stock.create(
        1L,
        count -> {
          if (count < 0) {
            throw new OutOfStockException();
          }
          return true;
        });
    String status =
        client.transact(
            () -> {
              try {
                stock.update(count -> count - 5);
                return "reserved";
              } catch (OutOfStockException e) {
                return "backordered";
              } catch (RuntimeException e) {
                return "failed";
              }
            });
    assertThat(status).isEqualTo("backordered");
  }

  @Test
  @Timeout(120)
  void scansValidatesAndExpiresObjects() throws InterruptedException {
    AtomHandle<Long> small = client.atom("lifecycle/small");
    AtomHandle<Long> large = client.atom("lifecycle/large");
    small.create(1L, null, Duration.ofDays(1));
    large.create(99L);
    large.updateVoid(value -> value + 1);
    Iterable<Map.Entry<ReferenceHandle<Long>, Long>> scan = client.scan("lifecycle/");
    assertThat(scan).containsExactlyInAnyOrder(Map.entry(small, 1L), Map.entry(large, 100L));

    ValidatorReplacement result = client.<Long>replaceValidators("lifecycle/", value -> value < 10);
    assertThat(result.replacedCount()).isEqualTo(1);
    assertThat(result.rejections()).containsOnlyKeys(large);

    small.setTtl(Duration.ofNanos(1));
    large.setTtlAsync(Duration.ofMillis(1)).join();
    while (scan.iterator().hasNext()) {
      Thread.sleep(10);
    }
  }

  @Test
  void snapshotKeepsTheValuesOfOneInstant() {
    AtomHandle<Long> counter = client.atom("snapshot/counter");
    AtomHandle<Long> later = client.atom("snapshot/later");
    counter.create(1L);
    try (Snapshot snapshot = client.snapshot(Duration.ofMinutes(1))) {
      counter.updateVoid(value -> value + 1);
      later.create(1L);
      assertThat(snapshot.getValue(counter)).isEqualTo(1L);
      assertThat(snapshot.getValueOrDefault(later, 0L)).isEqualTo(0L);
      assertThat(snapshot.<Long>scan("snapshot/")).containsExactly(Map.entry(counter, 1L));
    }
  }

  @Test
  void storesJavaCollections() {
    AtomHandle<List<String>> names = client.atom("names");
    names.create(List.of("a"));
    List<String> result =
        names.update(
            current -> {
              List<String> next = new ArrayList<>(current);
              next.add("b" + current.size());
              return next;
            });
    assertThat(result).containsExactly("a", "b1");
  }

  @Test
  void runsTransactionsAtomically() {
    RefHandle<Long> from = client.ref("from");
    from.create(10L, balance -> balance >= 0);
    Store store = client;
    assertThat(transfer(store, from, 7)).isEqualTo(7);
    assertThatThrownBy(() -> transfer(store, from, 7)).isInstanceOf(IllegalStateException.class);
    assertThat(
            client.transactAsync(() -> from.getValue() + store.<Long>ref("to").getValue()).join())
        .isEqualTo(10);
    assertThatThrownBy(() -> from.update(balance -> 0L)).hasMessage("No transaction running");
  }

  @Test
  void reportsChangesToAWatch() throws InterruptedException {
    AtomHandle<String> status = client.atom("status");
    status.create("new");
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    status.watch("key", (oldValue, newValue) -> events.add(oldValue + " -> " + newValue));
    status.reset("done");
    assertThat(events.poll(30, SECONDS)).isEqualTo("new -> done");
  }

  @Test
  void refusesAnImpureLambda() {
    AtomHandle<String> text = client.atom("text");
    text.create("");
    assertErrorType(
        () -> text.update(value -> System.getProperty("user.dir")), ErrorType.FUNCTION_REJECTED);
  }

  @Test
  void failsToConnectToAServerThatNeverAnswers() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + silent.getLocalPort();
      ClientOptions options = ClientOptions.DEFAULTS.withTimeout(Duration.ofMillis(200));
      assertErrorType(() -> LockstepClient.connect(address, options), ErrorType.UNAVAILABLE);
    }
  }

  private static long transfer(Store store, RefHandle<Long> from, long amount) {
    return client.transact(
        () -> {
          RefHandle<Long> to = store.ref("to");
          to.create(0L);
          from.update(balance -> balance - amount);
          return to.update(balance -> balance + amount);
        });
  }

  private static Long multiplyByTwo(Long value) {
    return value * 2;
  }

  private static void assertErrorType(Runnable operation, ErrorType expectedType) {
    assertThatThrownBy(operation::run)
        .isInstanceOfSatisfying(
            LockstepException.class, e -> assertThat(e.getType()).isEqualTo(expectedType));
  }
}
