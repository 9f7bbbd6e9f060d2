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
            channel (open-closed-channel {:stock stock} :plain)
            dead-letters (lsa/chan foreign-client (create-name) 10)
            error-types (atom #{})]
        (with-open [_ (lsa/consume channel
                                   (fn [_] (throw (ex-info "failed" {:stock stock})))
                                   {:max-attempts 1 :dead-letter dead-letters
                                    :on-error #(swap! error-types conj (:type (ex-data %)))})]
          (let [letter (take-value dead-letters)]
            (is (= :plain letter))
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
                       {:prefetch 8 :max-attempts max-attempts :on-error identity})
          (is (= 1 (await-value started))))
        (finally (deliver proceed true)))
      (consume-all channel
                   #(swap! runs conj [% (lsa/delivery-count channel %)])
                   {:max-attempts max-attempts :dead-letter dead-letters})
      (is (= [0 2 3] (map first @runs)))
      (is (= [0 (inc max-attempts)] (first @runs)))
      (is (= [1 nil] [(a/poll! dead-letters) (a/poll! dead-letters)]))
      (is (= max-attempts (:attempts (lsa/get-failure dead-letters 1)))))))

(deftest nack-in-the-last-attempt-discards-the-value
  (doseq [value [{:id 1} :task]
          nack! [lsa/nack! #(lsa/nack! %1 %2 {:delay-ms 1}) #(future (lsa/nack! %1 %2))]]
    (let [channel (open-closed-channel value)
          run-count (atom 0)
          messages (atom [])]
      (await-value
       (.getCompletion
        (lsa/consume channel
                     #(when (< (swap! run-count inc) 10) (nack! channel %))
                     {:max-attempts 3 :on-error #(swap! messages conj (ex-message %))})))
      (is (= 3 @run-count))
      (is (= ["discarded"] (map #(re-find #"discarded" %) @messages)))
      (is (= [0 0 0] ((juxt :buffered :delayed :held) (lsa/get-stats channel)))))))

(deftest nack-in-the-last-attempt-keeps-a-dead-letter
  (let [channel (open-closed-channel :task)
        dead-letters (a/chan 1)]
    (consume-all channel #(lsa/nack! channel %) {:max-attempts 1 :dead-letter dead-letters})
    (is (= :task (a/poll! dead-letters)))))

(deftest value-is-not-discarded-before-a-handler-has-run
  (let [channel (open-closed-channel :task)
        runs (atom [])
        errors (atom [])]
    (dotimes [_ 3] (lsa/nack! channel (take-value channel)))
    (await-value
     (.getCompletion
      (lsa/consume channel
                   (fn [value] (swap! runs conj value) (lsa/ack! channel value))
                   {:max-attempts 1 :on-error #(swap! errors conj %)})))
    (is (= [[:task] []] [@runs @errors]))))

(deftest attempt-numbers-omit-deliveries-without-a-run
  (doseq [max-attempts [2 nil]]
    (let [channel-name (create-name)
          channel (doto (lsa/chan *client* channel-name 1) (lsa/put! :task) a/close!)
          attempts (atom [])]
      (with-open [worker (connect-client)]
        (take-value (lsa/chan worker channel-name)))
      (consume-all channel
                   (fn [_] (when (< (count @attempts) 2) (throw (ex-info "failed" {}))))
                   {:max-attempts max-attempts :retry-delay-ms 1
                    :on-failure (fn [_ _ attempt] (swap! attempts conj attempt))})
      (is (= [1 2] @attempts)))))

(deftest future-of-a-handler-can-close-its-consumer
  (let [channel (doto (lsa/chan *client* (create-name) 1) (lsa/put! :stop))
        pending-consumer (promise)
        consumer (lsa/consume channel (fn [_] (future (.close ^java.io.Closeable @pending-consumer))))]
    (deliver pending-consumer consumer)
    (await-value (.getCompletion consumer))
    (is (= [0 0] ((juxt :buffered :held) (lsa/get-stats channel))))))

(deftest handler-ends-with-the-go-block-or-thread-that-it-returns
  (doseq [start [a/thread-call
                 #(a/go (%))
                 #(a/go (a/<! (a/timeout 1)) (%))
                 #(a/go (a/thread (%)))
                 #(future (a/go (%)))]]
    (let [channel (open-closed-channel :task)
          [failures checks] (repeatedly #(atom []))]
      (consume-all channel
                   (fn [task] (start #(if (empty? @failures)
                                        (throw (ex-info "failed" {}))
                                        (swap! checks conj (lsa/held? channel task)))))
                   {:retry-delay-ms 1
                    :on-failure (fn [_ error _] (swap! failures conj (ex-message error)))})
      (is (= [["failed"] [true]] [@failures @checks])))))

(deftest handler-does-not-await-an-unrelated-channel
  (let [reply (doto (a/chan 1) (a/>!! :reply))
        earlier-block (a/go (a/<! (a/chan)))]
    (doseq [handler [(fn [_] (a/chan 1)) (constantly reply) (constantly earlier-block)]
            :let [channel (open-closed-channel :task)]]
      (consume-all channel handler {})
      (is (= [0 0] ((juxt :buffered :held) (lsa/get-stats channel)))))
    (is (= :reply (a/poll! reply)))))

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

(deftest locals-of-a-go-block-do-not-hide-its-channel
  ;; The order of a closure's fields differs between compilations.
  (dotimes [_ 20]
    (let [failures (atom [])]
      (consume-all (open-closed-channel :task)
                   (eval `(fn [task#] (let [c# (a/chan)] (first (for [_# [1]] (a/go (/ 1 0)))))))
                   {:max-attempts 1 :on-failure (fn [_ error _] (swap! failures conj (class error)))})
      (is (= [ArithmeticException] @failures)))))

(deftest handler-does-not-await-its-block-after-the-acknowledgement
  (doseq [handle [#(do (lsa/ack! %1 %2) (a/go (a/<! (a/chan))))
                  #(a/go (lsa/ack! %1 %2) (a/<! (a/chan)))]]
    (let [channel (open-closed-channel :first :second)]
      (is (nil? (consume-all channel #(handle channel %) {}))))))
