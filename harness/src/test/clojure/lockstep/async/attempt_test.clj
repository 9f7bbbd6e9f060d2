(ns lockstep.async.attempt-test
  "When an attempt of a consumer's handler ends, and what becomes of its value."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *cluster* *other-client* await-value connect-client create-name
                     retry-on-timeout run-with-cluster take-value wait-until]]
            [lockstep.core :as ls]
            [lockstep.testing :as testing])
  (:import [java.util ArrayList]
           [java.util.concurrent CompletableFuture]
           [lockstep.client.channel ChannelConsumer RemoteChannel]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- open-closed-channel [& values]
  (let [channel (lsa/chan *client* (create-name) 100)]
    (run! #(lsa/put! channel %) values)
    (doto channel a/close!)))

(defn- consume-all [channel handler options]
  (await-value (.getCompletion (lsa/consume channel handler (assoc options :on-error identity)))))

(deftest dead-letter-lacks-the-changes-of-its-handler
  (doseq [dead-letters [(lsa/chan *client* (create-name) 1)
                        (lsa/chan *other-client* (create-name) 1)
                        (a/chan 1)]]
    (consume-all (open-closed-channel (ArrayList. [1 2]))
                 (fn [^ArrayList stops] (.clear stops) (throw (ex-info "failed" {})))
                 {:max-attempts 1 :dead-letter dead-letters})
    (is (= [1 2] (a/poll! dead-letters)))))

(deftest dead-letter-takes-no-handle-to-another-cluster
  (testing/with-cluster [other-cluster {:nodes 1 :shards 1}]
    (with-open [foreign-client (ls/connect (testing/servers other-cluster))]
      (let [stock (ls/ref *client* (create-name) 0)
            channel (open-closed-channel {:stock stock} "plain")
            dead-letters (lsa/chan foreign-client (create-name) 10)
            error-types (atom #{})]
        (with-open [_ (lsa/consume channel
                                   (fn [_] (throw (ex-info "failed" {:stock stock})))
                                   {:max-attempts 1 :dead-letter dead-letters
                                    :on-error #(swap! error-types conj (:type (ex-data %)))})]
          (let [letter (take-value dead-letters)]
            (is (= "plain" letter))
            (is (nil? (ex-data (:error (lsa/get-failure dead-letters letter)))))))
        (is (contains? @error-types :lockstep/function-rejected))
        (is (= {:stock stock} (take-value channel)))))))

(deftest dead-letter-keeps-its-handle-with-another-client-of-the-cluster
  (let [stock (ls/ref *client* (create-name) 0)
        dead-letters (lsa/chan *other-client* (create-name) 1)]
    (consume-all (open-closed-channel {:stock stock})
                 (fn [task] (throw (ex-info "failed" task)))
                 {:max-attempts 1 :dead-letter dead-letters})
    (let [letter (take-value dead-letters)]
      (is (= {:stock stock} letter (ex-data (:error (lsa/get-failure dead-letters letter))))))))

(defrecord UnshippableTask [path]
  Runnable
  (run [_] (slurp path)))

(deftest value-that-cannot-be-shipped-becomes-a-dead-letter
  (doseq [value [(->UnshippableTask "route.edn") ##NaN (nth (iterate vector 1) 512)]]
    (let [dead-letters (lsa/chan *client* (create-name) 1)]
      (consume-all (open-closed-channel value)
                   (fn [_] (throw (ex-info "failed" {})))
                   {:max-attempts 1 :dead-letter dead-letters})
      (is (.equals ^Object value (a/poll! dead-letters))))))

(deftest handler-ends-with-the-future-that-it-returns
  (let [channel (open-closed-channel :task)
        failures (atom [])]
    (consume-all channel
                 (fn [_] (future (when (empty? @failures) (throw (ex-info "failed" {})))))
                 {:retry-delay-ms 1
                  :on-failure (fn [value error _] (swap! failures conj [value (ex-message error)]))})
    (is (= [[:task "failed"]] @failures))))

(deftest timeout-awaits-the-acknowledgement-in-flight
  (let [channel (open-closed-channel {:id 1} ::marker)
        results (doto (lsa/chan *client* (create-name) 1) (lsa/put! :earlier))
        dead-letters (a/chan)
        [slot-released transaction] (repeatedly promise)
        consumer (lsa/consume channel
                              #(if (= ::marker %)
                                 (deliver slot-released true)
                                 @(deliver transaction
                                           (ls/dosync-async (lsa/put! results %) (lsa/ack! channel %))))
                              {:timeout-ms 1000 :max-attempts 1 :dead-letter dead-letters
                               :on-error identity})]
    (await-value slot-released)
    (take-value results)
    (wait-until #(.isDone ^CompletableFuture @transaction))
    (let [letters (a/into [] dead-letters)]
      (await-value (.getCompletion consumer))
      (a/close! dead-letters)
      (is (= [{:id 1}] (filter map? (cons (a/poll! results) (take-value letters))))))))

(deftest failure-of-a-worker-uses-an-attempt-only-of-the-value-that-it-ran
  (doseq [max-attempts [1 2]]
    (let [channel-name (create-name)
          channel (lsa/chan *client* channel-name 100)
          dead-letters (lsa/chan *client* (create-name) 100)
          [started proceed] (repeatedly promise)
          runs (atom [])]
      (dotimes [index 4] (lsa/put! channel index))
      (dotimes [_ (dec max-attempts)]
        (run! #(lsa/nack! channel %) (vec (repeatedly 4 #(take-value channel)))))
      (a/close! channel)
      (try
        (with-open [worker (connect-client)]
          (take-value (lsa/chan worker channel-name))
          (lsa/consume (lsa/chan worker channel-name)
                       (fn [value] (deliver started value) @proceed)
                       {:prefetch 8 :max-attempts max-attempts :dead-letter (a/chan) :on-error identity})
          (is (= 1 (await-value started))))
        (finally (deliver proceed true)))
      (consume-all channel
                   #(swap! runs conj [% (lsa/delivery-count channel %)])
                   {:max-attempts max-attempts :dead-letter dead-letters})
      (is (= [0 2 3] (map first @runs)))
      (is (= [0 (inc max-attempts)] (first @runs)))
      (let [letter (a/poll! dead-letters)]
        (is (= [1 nil] [letter (a/poll! dead-letters)]))
        (is (= max-attempts (:attempts (lsa/get-failure dead-letters letter))))))))

(deftest limit-of-attempts-requires-a-dead-letter-channel
  (let [channel (open-closed-channel :task)]
    (is (thrown-with-msg? IllegalArgumentException #"max-attempts requires a dead-letter channel"
                          (lsa/consume channel identity {:max-attempts 3})))
    (is (= [1 0] ((juxt :buffered :held) (lsa/get-stats channel))))))

(deftest every-nack-uses-an-attempt
  (doseq [[handle on-failure] [[lsa/nack! vector]
                               [#(lsa/nack! %1 %2 {:delay-ms 1}) vector]
                               [#(future (lsa/nack! %1 %2)) vector]
                               [(fn [_ _] (throw (ex-info "failed" {}))) lsa/nack!]]]
    (let [channel (open-closed-channel {:id 1})
          dead-letters (a/chan 1)
          run-count (atom 0)]
      (consume-all channel
                   #(do (swap! run-count inc) (handle channel %))
                   {:max-attempts 3 :dead-letter dead-letters :on-failure (fn [task _ _] (on-failure channel task))})
      (is (= [3 {:id 1}] [@run-count (a/poll! dead-letters)])))))

(deftest attempt-numbers-omit-deliveries-without-a-run
  (doseq [[max-attempts dead-letters] [[2 (a/chan 1)] [nil nil]]]
    (let [channel-name (create-name)
          channel (doto (lsa/chan *client* channel-name 1) (lsa/put! :task) a/close!)
          attempts (atom [])]
      (with-open [worker (connect-client)]
        (take-value (lsa/chan worker channel-name)))
      (consume-all channel
                   (fn [_] (when (< (count @attempts) 2) (throw (ex-info "failed" {}))))
                   {:max-attempts max-attempts :dead-letter dead-letters :retry-delay-ms 1
                    :on-failure (fn [_ _ attempt] (swap! attempts conj attempt))})
      (is (= [1 2] @attempts)))))

(deftest future-of-a-handler-can-close-its-consumer
  (let [channel (doto (lsa/chan *client* (create-name) 1) (lsa/put! :stop))
        pending-consumer (promise)
        consumer (lsa/consume channel (fn [_] (future (.close ^java.io.Closeable @pending-consumer))))]
    (deliver pending-consumer consumer)
    (await-value (.getCompletion consumer))
    (is (= [0 0] ((juxt :buffered :held) (lsa/get-stats channel))))))

(deftest handler-ends-with-the-promise-that-it-returns
  (let [channel (open-closed-channel :task)
        [started result] (repeatedly promise)
        consumer (lsa/consume channel (fn [_] (deliver started (Thread/currentThread)) result))]
    (wait-until #(not= Thread$State/RUNNABLE (.getState ^Thread (await-value started))))
    (is (= 1 (:held (lsa/get-stats channel))))
    (deliver result :done)
    (await-value (.getCompletion consumer))
    (is (= [0 0] ((juxt :buffered :held) (lsa/get-stats channel))))))

(deftest handler-that-returns-a-channel-fails-its-attempt
  (doseq [create-result [#(a/go :done) #(a/thread :done) a/chan #(future (a/go :done))
                         #(deliver (promise) (a/chan)) open-closed-channel]]
    (let [dead-letters (a/chan 1)
          messages (atom [])]
      (consume-all (open-closed-channel :task)
                   (fn [_] (create-result))
                   {:max-attempts 1 :dead-letter dead-letters
                    :on-failure (fn [_ error _] (swap! messages conj (ex-message error)))})
      (is (= :task (a/poll! dead-letters)))
      (is (= ["returned a core.async channel"] (map #(re-find #"returned a core.async channel" %) @messages))))))

(deftest close-from-a-thread-of-a-handler-awaits-the-running-handlers
  (doseq [last-task [:slow :stop]]
    (let [channel (doto (lsa/chan *client* (create-name) 2) (lsa/put! :slow) (lsa/put! :stop))
          [consumer closing-thread slow-started proceed finished-at-close] (repeatedly promise)
          finished (atom #{})]
      (deliver consumer
               (lsa/consume channel
                            (fn [task]
                              (if (= :stop task)
                                (a/thread (await-value slow-started)
                                          (let [^java.io.Closeable closeable @consumer]
                                            (deliver closing-thread (Thread/currentThread))
                                            (.close closeable))
                                          (deliver finished-at-close @finished))
                                (deliver slow-started true))
                              (await-value (if (= last-task task) proceed closing-thread))
                              (wait-until #(not= Thread$State/RUNNABLE (.getState ^Thread @closing-thread)))
                              (swap! finished conj task))
                            {:concurrency 2}))
      (wait-until #(seq @finished))
      (deliver proceed true)
      (is (= #{:slow :stop} (await-value finished-at-close))))))

(deftest handler-can-await-a-thread-that-closes-its-consumer
  (with-open [^java.io.Closeable client (retry-on-timeout #(ls/connect (testing/servers *cluster*) {:timeout-ms 2000}))]
    (let [channel-name (create-name)
          _ (lsa/put! (lsa/chan *client* channel-name 1) :stop)
          channel (retry-on-timeout #(lsa/chan client channel-name))
          consumer (promise)]
      (deliver consumer (lsa/consume channel (fn [_] @(future (.close ^ChannelConsumer @consumer)))))
      (is (nil? (await-value (.getCompletion ^ChannelConsumer @consumer)))))))

(deftest stage-of-a-handler-can-close-its-consumer
  (doseq [add-stage [#(.thenRun ^CompletableFuture %1 ^Runnable %2)
                     #(.thenRunAsync ^CompletableFuture %1 ^Runnable %2)]]
    (let [channel (doto (lsa/chan *client* (create-name) 1) (lsa/put! :stop))
          ^RemoteChannel output (lsa/chan *client* (create-name))
          [consumer stage] (repeatedly promise)]
      (deliver consumer
               (lsa/consume channel
                            (fn [task]
                              @(deliver stage (add-stage (.putAsync output task)
                                                         #(.close ^ChannelConsumer @consumer))))))
      (await-value stage)
      (take-value output)
      (await-value (.getCompletion ^ChannelConsumer @consumer))
      (is (= [0 0] ((juxt :buffered :held) (lsa/get-stats channel)))))))

(deftest handler-can-return-a-channel-after-its-acknowledgement
  (let [channel (open-closed-channel :first :second)
        errors (atom [])]
    (await-value (.getCompletion (lsa/consume channel
                                              #(do (lsa/ack! channel %) (a/go (a/<! (a/chan))))
                                              {:on-error #(swap! errors conj %)})))
    (is (empty? @errors))))

(deftest close-ends-although-application-code-waits-for-it
  (with-open [^java.io.Closeable client (retry-on-timeout #(ls/connect (testing/servers *cluster*) {:timeout-ms 2000}))]
    (doseq [blocking-option [:handler :on-error :on-failure]]
      (let [channel-name (create-name)
            _ (lsa/put! (lsa/chan *client* channel-name 1) :task)
            [blocked closed] (repeatedly promise)
            block (fn [& _] (deliver blocked true) @closed)
            callbacks (assoc {:handler (fn [_] (throw (ex-info "failed" {}))) :on-error identity} blocking-option block)
            consumer (lsa/consume (retry-on-timeout #(lsa/chan client channel-name))
                                  (:handler callbacks)
                                  (dissoc callbacks :handler))]
        (await-value blocked)
        (try (is (nil? (await-value (future (.close consumer)))))
             (finally (deliver closed true)))
        (await-value (.getCompletion consumer))))))
