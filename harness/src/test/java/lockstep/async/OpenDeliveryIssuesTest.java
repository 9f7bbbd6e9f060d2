package lockstep.async;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import clojure.lang.Keyword;
import clojure.lang.Tuple;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import lockstep.client.LockstepClient;
import lockstep.client.channel.ChannelConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.handle.LockstepException;
import lockstep.project.ClojureProcess;
import lockstep.protocol.ChannelBuffer;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of deliveries. */
class OpenDeliveryIssuesTest {
  private static TestCluster cluster;
  private static LockstepClient client;
  private static LockstepClient otherClient;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(options -> options.setNodeCount(1));
    client = LockstepClient.connect(cluster.getServerList());
    otherClient = LockstepClient.connect(cluster.getServerList());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    otherClient.close();
    cluster.close();
  }

  private static RemoteChannel<Object> openChannel(LockstepClient owner, String name) {
    return owner.getChannels().openChannel(name, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1));
  }

  @Test
  @ExpectedToFail(
      value =
          "closing a consumer hangs in a stage that its handler returns and another executor runs",
      withExceptions = TimeoutException.class)
  void stageOnAnotherExecutorCanCloseItsConsumer() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "stop");
    CompletableFuture<ChannelConsumer> consumer = new CompletableFuture<>();
    CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
    consumer.complete(
        channel.consume(
            delivery ->
                CompletableFuture.anyOf(consumer.thenAcceptAsync(ChannelConsumer::close), testEnd),
            ConsumerOptions.DEFAULTS));
    channel.put("stop");
    try {
      assertThat(consumer.join().getCompletion().get(2, TimeUnit.SECONDS)).isNull();
    } finally {
      testEnd.complete(true);
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "a task is delivered again if its handler returns the thread that closes the consumer and"
              + " the client",
      withExceptions = AssertionError.class)
  void returnedThreadCanShutDownItsWorker() {
    RemoteChannel<Object> channel = openChannel(client, "shutdown");
    channel.put("stop");
    Clojure.var("clojure.core/require").invoke(Clojure.read("lockstep.async"));
    String program =
        """
        (fn [worker]
          (let [[consumer closed] (repeatedly promise)
                shut-down #(do (.close @consumer) (.close worker) (deliver closed true))]
            (deliver consumer (lockstep.async/consume (lockstep.async/chan worker "shutdown")
                                                      (fn [_] (clojure.core.async/thread-call shut-down))))
            (or (deref closed 60000 nil) (throw (ex-info "no shutdown within 60 s" {})))))
        """;
    ((IFn) Clojure.var("clojure.core/load-string").invoke(program))
        .invoke(LockstepClient.connect(cluster.getServerList()));
    var statistics = channel.getStatistics();
    assertThat(statistics.bufferedCount() + statistics.heldCount()).isZero();
  }

  @Test
  @ExpectedToFail(
      value =
          "after one refusal, the ack! of an unidentified holder of a revoked keyword finishes the"
              + " client's next delivery of that keyword",
      withExceptions = AssertionError.class)
  void unidentifiedHolderOfARevokedKeywordCannotAcknowledge() {
    Keyword permit = Keyword.intern("permit");
    RemoteChannel<Object> channel = openChannel(client, "permits");
    channel.put(permit);
    Object revoked = channel.takeAsync().join().getValue();
    openChannel(otherClient, "permits").delete();
    openChannel(client, "permits").put(permit);
    channel.takeAsync().join();
    assertThatThrownBy(() -> channel.acknowledge(revoked)).isInstanceOf(LockstepException.class);
    assertThatThrownBy(() -> channel.acknowledge(revoked)).isInstanceOf(LockstepException.class);
  }

  @Test
  @ExpectedToFail(
      value = "without a dead-letter target, a failure of the worker does not end the last attempt",
      withExceptions = AssertionError.class)
  void valueThatStopsItsWorkerIsDiscardedAfterTheLastAttempt() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "fatal");
    channel.put("halt");
    channel.close();
    ClojureProcess.runMain(
        ClojureProcess.TEST_CLASS_PATH,
        "-e",
        """
        (require '[lockstep.core :as ls] '[lockstep.async :as lsa])
        @(.getCompletion (lsa/consume (lsa/chan (ls/connect "%s") "fatal")
                                      (fn [_] (.halt (Runtime/getRuntime) 0))
                                      {:max-attempts 1}))
        """
            .formatted(cluster.getServerList()));
    CompletableFuture<Boolean> run = new CompletableFuture<>();
    channel
        .consume(
            delivery -> {
              run.complete(true);
              return null;
            },
            ConsumerOptions.DEFAULTS.withMaxAttempts(1))
        .getCompletion()
        .get(60, TimeUnit.SECONDS);
    assertThat(run).isNotDone();
  }

  /** Runs {@code body} in a transaction, in which the macro cannot predict {@code task}. */
  private static void runWithUnpredictedTask(RemoteChannel<Object> channel, String body)
      throws Exception {
    String program =
        """
        (require 'lockstep.core 'lockstep.async)
        (fn [tasks batch] (lockstep.core/dosync (mapv (fn [task] %s) batch)))
        """;
    ((IFn) Clojure.var("clojure.core/load-string").invoke(program.formatted(body)))
        .invoke(channel, Tuple.create(Objects.requireNonNull(channel.take()).getValue()));
  }

  @Test
  void transactionCanAcknowledgeAKeywordWhileItIsHeld() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "loop");
    channel.put(Keyword.intern("tick"));
    runWithUnpredictedTask(
        channel, "(while (lockstep.async/held? tasks task) (lockstep.async/ack! tasks task))");
    assertThat(channel.getStatistics().heldCount()).isZero();
  }

  @Test
  void repeatedCheckOfAKeywordIgnoresAnotherTaker() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "repeated-check");
    channel.put(Keyword.intern("tick"));
    channel.takeAsync().join();
    channel.put(Keyword.intern("tick"));
    runWithUnpredictedTask(
        channel,
        "(dotimes [_ 2] (when (lockstep.async/held? tasks task) (lockstep.async/ack! tasks task)))");
    assertThat(channel.getStatistics().heldCount()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "held? is false for the keywords of a Var's batch that the caller did not take",
      withExceptions = AssertionError.class)
  void batchOfKeywordsInAVarIsFinished() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "batch-in-var");
    channel.put(Keyword.intern("tick"));
    channel.takeAsync().join();
    channel.put(Keyword.intern("tick"));
    Clojure.var("clojure.core/intern")
        .invoke(Clojure.read("user"), Clojure.read("tick-batch"), Clojure.read("[:tick :tick]"));
    runWithUnpredictedTask(
        channel,
        "(doseq [tick user/tick-batch]"
            + " (when (lockstep.async/held? tasks tick) (lockstep.async/ack! tasks tick)))");
    assertThat(channel.getStatistics().heldCount()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "each captured occurrence of a keyword counts as a delivery of the caller's batch",
      withExceptions = AssertionError.class)
  void repeatedCheckOfAKeywordThatIsCapturedTwiceIgnoresAnotherTaker() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "captured-twice");
    channel.put(Keyword.intern("tick"));
    channel.takeAsync().join();
    channel.put(Keyword.intern("tick"));
    String program =
        """
        (require 'lockstep.core 'lockstep.async)
        (fn [tasks task]
          (let [job [task task]]
            (lockstep.core/dosync
              (doseq [value (repeat 2 (first job))]
                (when (lockstep.async/held? tasks value) (lockstep.async/ack! tasks value))))))
        """;
    ((IFn) Clojure.var("clojure.core/load-string").invoke(program))
        .invoke(channel, Objects.requireNonNull(channel.take()).getValue());
    assertThat(channel.getStatistics().heldCount()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "a nack in the failure listener is not limited by the maximum of attempts",
      withExceptions = AssertionError.class)
  void nackInTheFailureListenerEndsTheLastAttempt() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "listener-nack");
    channel.put("task");
    channel.close();
    String program =
        """
        (require 'lockstep.async)
        (fn [tasks]
          (let [run-count (atom 0)]
            @(.getCompletion
              (lockstep.async/consume
               tasks
               (fn [_] (when (= 1 (swap! run-count inc)) (throw (Exception. "failed"))))
               {:max-attempts 1 :on-failure (fn [task & _] (lockstep.async/nack! tasks task))}))
            @run-count))
        """;
    IFn countRuns = (IFn) Clojure.var("clojure.core/load-string").invoke(program);
    assertThat(countRuns.invoke(channel)).isEqualTo(1L);
  }

  @Test
  @ExpectedToFail(
      value = "an acknowledgement fails if the holder of the delivery that it guessed finishes it",
      withExceptions = CompletionException.class)
  void guessedAcknowledgementSurvivesThatOfAnotherHolder() throws Exception {
    Keyword task = Keyword.intern("tick");
    RemoteChannel<Object> channel = openChannel(client, "guessed");
    RemoteChannel<Object> results = openChannel(client, "guessed-results");
    results.put("filler");
    channel.put(task);
    Delivery<Object> first = channel.takeAsync().join();
    channel.put(task);
    channel.takeAsync().join();
    String program =
        """
        (require 'lockstep.core 'lockstep.async)
        (fn [tasks task results]
          (lockstep.core/dosync-async
           (lockstep.async/put! results :done)
           (lockstep.async/ack! tasks task)))
        """;
    IFn startTransaction = (IFn) Clojure.var("clojure.core/load-string").invoke(program);
    var transaction = (CompletableFuture<?>) startTransaction.invoke(channel, task, results);
    Objects.requireNonNull(first).ack();
    Objects.requireNonNull(results.take()).ack();
    transaction.join();
    assertThat(channel.getStatistics().heldCount()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "a batch cannot tell its revoked keyword from the delivery of another taker",
      withExceptions = LockstepException.class)
  void batchWithARevokedKeywordFinishesItsHeldDelivery() throws Exception {
    Keyword task = Keyword.intern("tick");
    RemoteChannel<Object> deleted = openChannel(client, "revoked-batch");
    deleted.put(task);
    Delivery<Object> revoked = Objects.requireNonNull(deleted.take());
    deleted.delete();
    assertThat(revoked.isHeld()).isFalse();
    RemoteChannel<Object> channel = openChannel(client, "revoked-batch");
    channel.put(task);
    channel.takeAsync().join();
    channel.put(task);
    String program =
        """
        (require 'lockstep.core 'lockstep.async)
        (fn [tasks batch]
          (lockstep.core/dosync
           (doseq [task batch]
             (when (lockstep.async/held? tasks task) (lockstep.async/ack! tasks task)))))
        """;
    ((IFn) Clojure.var("clojure.core/load-string").invoke(program))
        .invoke(channel, Tuple.create(task, Objects.requireNonNull(channel.take()).getValue()));
    assertThat(channel.getStatistics().heldCount()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "a check after the acknowledgement of a passed keyword finds another equal delivery",
      withExceptions = AssertionError.class)
  void passedKeywordIsNotHeldAfterItsAcknowledgement() throws Exception {
    Keyword task = Keyword.intern("tick");
    RemoteChannel<Object> channel = openChannel(client, "passed");
    for (int count = 0; count < 2; count++) {
      channel.put(task);
      channel.takeAsync().join();
    }
    String program =
        """
        (require 'lockstep.core 'lockstep.async)
        (fn [tasks task]
          (lockstep.core/dosync (lockstep.async/ack! tasks task) (lockstep.async/held? tasks task)))
        """;
    IFn checkAfterAck = (IFn) Clojure.var("clojure.core/load-string").invoke(program);
    assertThat(checkAfterAck.invoke(channel, task)).isEqualTo(false);
  }
}
