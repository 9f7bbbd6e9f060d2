package lockstep.async;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lockstep.client.LockstepClient;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.project.ClojureProcess;
import lockstep.protocol.ChannelBuffer;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers whose handlers close them, end their process, or run first in it. */
class WorkerProcessTest {
  private static TestCluster cluster;
  private static LockstepClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(options -> options.setNodeCount(1));
    client = LockstepClient.connect(cluster.getServerList());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();

    cluster.close();
  }

  private static RemoteChannel<Object> openChannel(LockstepClient owner, String name) {
    return owner.getChannels().openChannel(name, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1));
  }

  /** Runs {@code program} in a new process, in which {@code client} has a timeout of 5 s. */
  private static String runWorker(String prelude, String program) throws Exception {
    return ClojureProcess.runMain(
        ClojureProcess.TEST_CLASS_PATH,
        "-e",
        """
        (require '[clojure.core.async :as a] '[clojure.core.async.impl.dispatch :as dispatch])
        %s
        (require '[lockstep.core :as ls] '[lockstep.async :as lsa]
                 '[lockstep.async.fixtures :refer [retry-on-timeout]])
        (def client (retry-on-timeout #(ls/connect "%s" :timeout-ms 5000)))
        (defn open-channel [channel-name] (retry-on-timeout #(lsa/chan client channel-name)))
        %s
        """
            .formatted(prelude, cluster.getServerList(), program));
  }

  /** The stage ends only after close has returned, so no speed of the machine changes the order. */
  @Test
  void stageOnAnotherExecutorCanCloseItsConsumer() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "stop");
    channel.put("stop");

    String output =
        runWorker(
            "",
            """
            (let [consumer (java.util.concurrent.CompletableFuture.)
                  error (promise)
                  close (reify java.util.function.Consumer (accept [_ result] (.close result)))]
              (.complete consumer (lsa/consume (open-channel "stop")
                                               (fn [_] (.thenAcceptAsync consumer close))
                                               {:on-error #(deliver error %)}))
              (println "completion" @(.getCompletion @consumer) (ex-message @error))
              (println "left" (retry-on-timeout #(mapv (lsa/get-stats (open-channel "stop")) [:buffered :delayed :held])))
              (System/exit 0))
            """);

    assertThat(output)
        .contains("completion nil", "timeout of 5000 ms with 1 handlers", "left [0 0 0]");
  }

  /** The handler has not ended when its session does, so an acknowledgement could lose the task. */
  @Test
  void valueIsDeliveredAgainIfTheFutureOfItsHandlerClosesTheClient() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "shutdown");
    channel.put("stop");

    String output =
        runWorker(
            "",
            """
            (let [[consumer error] (repeatedly promise)]
              (deliver consumer (lsa/consume (open-channel "shutdown")
                                             (fn [_] (future (.close @consumer) (.close client)))
                                             {:on-error #(deliver error %)}))
              (println "reported" (:type (ex-data @error)))
              (System/exit 0))
            """);

    assertThat(output).contains("reported :lockstep/delivery-revoked");
    Delivery<Object> redelivery = channel.take();
    assertThat(redelivery.getValue()).isEqualTo("stop");
    assertThat(redelivery.getDeliveryCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"handler", "on-error", "on-failure"})
  void shutdownHookEndsAlthoughACallbackExits(String callback) throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "exit-" + callback);
    channel.put("task");

    runWorker(
        "",
        """
        (let [hook-added (promise)
              exit (fn [& _] @hook-added (System/exit 0))
              callbacks (assoc {:handler (fn [_] (throw (Exception. "failed")))} :%s exit)
              consumer (lsa/consume (open-channel "exit-%s") (:handler callbacks) (dissoc callbacks :handler))]
          (.addShutdownHook (Runtime/getRuntime) (Thread. #(do (.close consumer) (.close client))))
          (deliver hook-added true)
          (Thread/sleep 60000)
          (.halt (Runtime/getRuntime) 1))
        """
            .formatted(callback, callback));

    assertThat(channel.take().getValue()).isEqualTo("task");
  }

  @Test
  void shutdownHookEndsAlthoughTheFailureToStartAThreadExits() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "no-threads");
    channel.put("task");

    runWorker(
        "",
        """
        (let [hook-added (promise)
              factory (reify java.util.concurrent.ThreadFactory
                        (newThread [_ _] (throw (OutOfMemoryError. "unable to create native thread"))))
              _ (Thread/setDefaultUncaughtExceptionHandler
                 (reify Thread$UncaughtExceptionHandler (uncaughtException [_ _ _] @hook-added (System/exit 0))))
              consumer (lsa/consume (open-channel "no-threads") identity {:thread-factory factory})]
          (.addShutdownHook (Runtime/getRuntime) (Thread. #(.close consumer)))
          (deliver hook-added true)
          (Thread/sleep 60000)
          (.halt (Runtime/getRuntime) 1))
        """);

    assertThat(channel.take().getValue()).isEqualTo("task");
  }

  @Test
  void valueThatStopsItsWorkerBecomesADeadLetterAfterTheLastAttempt() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "fatal");
    RemoteChannel<Object> deadLetters = openChannel(client, "fatal-letters");
    channel.put("halt");
    channel.close();
    runWorker(
        "",
        """
        @(.getCompletion (lsa/consume (open-channel "fatal")
                                      (fn [_] (.halt (Runtime/getRuntime) 0))
                                      {:max-attempts 1 :dead-letter (open-channel "fatal-letters")}))
        """);
    CompletableFuture<Boolean> run = new CompletableFuture<>();

    channel
        .consume(
            delivery -> {
              run.complete(true);
              return null;
            },
            ConsumerOptions.DEFAULTS.withMaxAttempts(1).withDeadLetterChannel(deadLetters))
        .getCompletion()
        .get(60, TimeUnit.SECONDS);

    assertThat(run).isNotDone();
    assertThat(deadLetters.take().getValue()).isEqualTo("halt");
  }

  @Test
  void handlerDoesNotReplaceTheExecutorOfCoreAsync() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "first-block");
    channel.put("task");
    channel.close();

    String output =
        runWorker(
            """
            (defn list-roots [] (mapv deref [#'dispatch/executor-for #'dispatch/run #'a/thread-call]))
            (def original-roots (list-roots))
            """,
            """
            @(.getCompletion (lsa/consume (open-channel "first-block")
                                          (fn [_] (a/<!! (a/go :first)) (a/<!! (a/io-thread :first)))))
            (println "same roots" (= original-roots (list-roots)))
            (doseq [workload [:core-async-dispatch :io :mixed :compute]]
              (println "executor" (.getName (class (dispatch/executor-for workload)))))
            (System/exit 0)
            """);

    assertThat(output).contains("same roots true", "executor ").doesNotContain("executor lockstep");
  }
}
