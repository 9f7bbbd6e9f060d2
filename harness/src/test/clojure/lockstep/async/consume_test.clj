(ns lockstep.async.consume-test
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *cluster* await-value connect-client create-name retry-on-timeout run-with-cluster
                     take-value wait-until]]
            [lockstep.core :as ls]
            [lockstep.testing :as testing])
  (:import [java.util.concurrent CompletableFuture CountDownLatch]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- open-filled [values]
  (let [channel (lsa/chan *client* (create-name) 1000)]
    (await-value (future (run! #(a/>!! channel %) values)))
    channel))

(defn- consume-all [channel handler options]
  (a/close! channel)
  (await-value (.getCompletion (lsa/consume channel handler options))))

(deftest runs-exactly-the-configured-number-of-handlers
  (let [started (CountDownLatch. 4)
        running (atom 0)
        observed (atom [])]
    (consume-all (open-filled (range 40))
                 (fn [value]
                   (swap! observed conj [value (swap! running inc)])
                   (.countDown started)
                   (.await started)
                   (swap! running dec))
                 {:concurrency 4 :prefetch 4})
    (is (= (range 40) (sort (map first @observed))))
    (is (= 4 (apply max (map second @observed))))))

(deftest equal-values-are-each-acknowledged-once-by-transactions
  (let [channel (open-filled (repeat 60 :tick))
        counter (ls/atom *client* (create-name) 0)
        errors (atom [])]
    (consume-all channel
                 (fn [value] (ls/dosync (swap! counter inc) (lsa/ack! channel value)))
                 {:concurrency 8 :on-error #(swap! errors conj %)})
    (is (= [60 []] [@counter @errors]))))

(deftest runs-handlers-on-daemon-threads-of-the-given-factory
  (let [threads (atom #{})]
    (consume-all (open-filled (range 4))
                 (fn [_]
                   (let [thread (Thread/currentThread)]
                     (swap! threads conj [(.getName thread) (.isDaemon thread)])))
                 {:thread-factory (reify java.util.concurrent.ThreadFactory
                                    (newThread [_ task] (Thread. task "given")))})
    (is (= #{["given" true]} @threads))))

(deftest retries-after-a-growing-delay
  (let [channel (open-filled [:task])
        attempts (atom [])]
    (consume-all channel
                 (fn [value]
                   (swap! attempts conj [(lsa/delivery-count channel value) (System/nanoTime)])
                   (when (< (count @attempts) 4) (throw (ex-info "failed" {}))))
                 {:retry-delay-ms 20 :on-error identity})
    (is (= [1 2 3 4] (map first @attempts)))
    (is (every? true? (map #(>= (- (second %2) (second %1)) (* %3 1e6))
                           @attempts (rest @attempts) [20 40 80])))))

(deftest moves-a-failing-value-to-the-dead-letter-channel
  (doseq [dead-letters [(lsa/chan *client* (create-name) 4) (a/chan 4)]
          poison [:poison {:poison true}]]
    (let [handled (atom [])
          errors (atom [])]
      (consume-all (open-filled [poison :good])
                   (fn [value]
                     (swap! handled conj value)
                     (when (= poison value) (throw (ex-info "failed" {}))))
                   {:max-attempts 3 :dead-letter dead-letters :retry-delay-ms 1
                    :on-error #(swap! errors conj (ex-message %))})
      (is (= {poison 3 :good 1} (frequencies @handled)))
      (is (= (repeat 3 "failed") @errors))
      (is (= [poison nil] [(a/poll! dead-letters) (a/poll! dead-letters)])))))

(deftest moves-a-failing-value-to-a-channel-of-another-client
  (with-open [client (connect-client)]
    (let [dead-letters (lsa/chan client (create-name) 4)]
      (consume-all (open-filled [:task])
                   (fn [_] (throw (ex-info "failed" {})))
                   {:max-attempts 1 :dead-letter dead-letters :on-error identity})
      (is (= [:task nil] [(a/poll! dead-letters) (a/poll! dead-letters)])))))

(deftest moves-a-failing-value-to-a-channel-of-another-cluster
  (testing/with-cluster [cluster {:nodes 1 :shards 1}]
    (with-open [client (ls/connect (testing/servers cluster))]
      (let [channel-name (create-name)
            dead-letters (lsa/chan client channel-name 4)
            same-name-channel (lsa/chan *client* channel-name 4)]
        (consume-all (open-filled [:task])
                     (fn [_] (throw (ex-info "failed" {})))
                     {:max-attempts 1 :dead-letter dead-letters :on-error identity})
        (is (= [:task nil] [(a/poll! dead-letters) (a/poll! same-name-channel)]))))))

(deftest nack-with-a-delay-outlasts-its-client
  (let [channel-name (create-name)
        channel (doto (lsa/chan *client* channel-name 2) (a/>!! :task))
        start-nanos (System/nanoTime)]
    (with-open [client (connect-client)]
      (let [handle (lsa/deliveries (lsa/chan client channel-name))
            delivery (take-value handle)]
        (doseq [options [{:delay-ms -1} {:delay-ms "1"} {:delay-ms 1e12} {:delay 1}]]
          (is (thrown? IllegalArgumentException (lsa/nack! handle delivery options))))
        (lsa/nack! handle delivery {:delay-ms 1500})))
    (let [delivery (take-value (lsa/deliveries channel))]
      (is (>= (- (System/nanoTime) start-nanos) 1.5e9))
      (is (= [:task 2] [@delivery (lsa/delivery-count channel delivery)])))))

(deftest failing-values-do-not-block-later-ones
  (let [channel (lsa/chan *client* (create-name) 64)
        handled (promise)]
    (with-open [_ (lsa/consume channel
                               #(if (= :valid %) (deliver handled %) (throw (ex-info "failed" {})))
                               {:concurrency 32 :retry-delay-ms 3600000 :on-error identity})]
      (dotimes [index 1200] (a/put! channel index))
      (a/put! channel :valid)
      (is (= :valid (await-value handled))))
    (is (nil? (a/poll! channel)) "the delays outlast the consumer")
    (lsa/delete! channel)))

(deftest a-full-dead-letter-channel-blocks-no-other-value-and-loses-none
  (doseq [remote? [true false]]
    (let [dead-letter-name (create-name)
          dead-letters (if remote? (lsa/chan *client* dead-letter-name 1) (a/chan 1))
          channel (open-filled (concat (range 10) [:valid]))
          handled (promise)
          messages (atom [])]
      (with-open [_ (lsa/consume
                     channel
                     #(if (= :valid %) (deliver handled %) (throw (ex-info "failed" {})))
                     {:max-attempts 1 :dead-letter dead-letters :retry-delay-ms 1
                      :on-error #(swap! messages conj (ex-message %))})]
        (is (= :valid (await-value handled)))
        (let [pattern (re-pattern (str (when remote? dead-letter-name) "\\S* is full"))]
          (wait-until (fn [] (some #(re-find pattern %) @messages))))
        (let [port (cond-> dead-letters remote? lsa/auto-ack)]
          (is (= (range 10) (sort (repeatedly 10 #(take-value port))))))))))

(deftest a-closed-dead-letter-channel-is-named-and-loses-no-value
  (let [dead-letter-name (create-name)
        channel (open-filled [:task])
        message (promise)]
    (with-open [_ (lsa/consume channel
                               (fn [_] (throw (ex-info "failed" {})))
                               {:max-attempts 1 :retry-delay-ms 1
                                :dead-letter (doto (lsa/chan *client* dead-letter-name 1) a/close!)
                                :on-error #(when (not= "failed" (ex-message %))
                                             (deliver message (ex-message %)))})]
      (is (re-find (re-pattern (str dead-letter-name "\\S* is closed")) (await-value message))))
    (is (= :task (take-value channel)))))

(deftest reports-the-outcome-of-a-handler-whose-delivery-was-revoked
  (doseq [[finish-handler pattern] [[#(throw (ex-info "late failure" {})) #"late failure"]
                                    [(constantly nil) #"may be delivered again"]]]
    (let [channel-name (create-name)
          channel (doto (lsa/chan *client* channel-name 1) (a/>!! :task))
          started (promise)
          proceed (promise)
          message (promise)]
      (with-open [client (connect-client)]
        (lsa/consume (lsa/chan client channel-name)
                     (fn [_] (deliver started true) @proceed (finish-handler))
                     {:on-error #(deliver message (ex-message %))})
        (await-value started))
      (is (= :task (take-value channel)))
      (deliver proceed true)
      (is (re-find pattern (await-value message))))))

(deftest a-timeout-names-the-full-channel
  (let [channel-name (create-name)]
    (a/>!! (lsa/chan *client* channel-name 1) :buffered)
    (with-open [^java.io.Closeable client (retry-on-timeout #(ls/connect (testing/servers *cluster*) :timeout-ms 3000))]
      (let [channel (retry-on-timeout #(lsa/chan client channel-name))]
        (is (thrown-with-msg? clojure.lang.ExceptionInfo (re-pattern (str channel-name "\\S* was full"))
                              (ls/dosync (lsa/put! channel :waiting))))))))

(deftest a-failing-thread-factory-stops-no-value
  (let [handled (atom [])]
    (consume-all (open-filled (range 3))
                 #(swap! handled conj %)
                 {:thread-factory (reify java.util.concurrent.ThreadFactory
                                    (newThread [_ _] (throw (IllegalStateException. "no thread"))))})
    (is (= (range 3) @handled))))

(deftest closing-finishes-running-handlers-and-returns-the-rest
  (let [channel (open-filled (range 10))
        started (promise)
        proceed (promise)
        consumer (lsa/consume channel (fn [_] (deliver started true) @proceed) {:prefetch 9})]
    (await-value started)
    (let [closed (promise)
          thread (doto (Thread. ^Runnable #(deliver closed (.close consumer))) .start)]
      (wait-until #(= Thread$State/TIMED_WAITING (.getState thread)))
      (let [value (take-value channel)]
        (is (= [1 false] [value (realized? closed)]))
        (deliver proceed true)
        (await-value closed)
        (lsa/nack! channel value)))
    (a/close! channel)
    (is (= (range 1 10) (take-value (a/into [] (lsa/auto-ack channel)))))))

(deftest an-asynchronous-handler-ends-with-its-future
  (let [channel (open-filled [:task])
        futures (atom [])
        consumer (lsa/consume channel
                              (fn [_] (peek (swap! futures conj (CompletableFuture.))))
                              {:retry-delay-ms 1 :on-error identity})]
    (wait-until #(= 1 (count @futures)))
    (.completeExceptionally ^CompletableFuture (peek @futures) (ex-info "failed" {}))
    (wait-until #(= 2 (count @futures)))
    (.complete ^CompletableFuture (peek @futures) true)
    (.close consumer)
    (is (nil? (a/poll! channel)))))

(deftest refuses-bad-options
  (let [channel (open-filled [])]
    (is (thrown-with-msg? IllegalArgumentException #"unknown option :concurency"
                          (lsa/consume channel identity {:concurency 2})))
    (is (thrown-with-msg? IllegalArgumentException #"concurrency must be at least 1"
                          (lsa/consume channel identity {:concurrency 0})))
    (is (thrown-with-msg? IllegalArgumentException #"a channel as :dead-letter"
                          (lsa/consume channel identity {:dead-letter "failed"})))
    (is (thrown-with-msg? IllegalArgumentException #"has a transducer"
                          (lsa/consume channel identity
                                       {:dead-letter (lsa/chan *client* (create-name) 1 cat)})))
    (is (thrown-with-msg? IllegalArgumentException #"its own dead-letter channel"
                          (lsa/consume channel identity {:dead-letter channel})))))

(deftest refuses-a-dead-letter-target-that-cannot-keep-every-value
  (doseq [[target pattern] [[(lsa/topic *client* (create-name)) #"a channel as :dead-letter"]
                            [(lsa/promise-chan *client* (create-name)) #"promise channel"]
                            [(a/promise-chan) #"promise channel"]]]
    (is (thrown-with-msg? IllegalArgumentException pattern
                          (.close (lsa/consume (open-filled []) identity {:dead-letter target}))))))

(deftest moves-no-value-to-a-promise-channel-whose-handle-was-never-opened
  (with-open [other-client (connect-client)]
    (doseq [client [*client* other-client]]
      (let [target (doto (lsa/promise-chan *client* (create-name)) (lsa/put! :first))
            channel (doto (open-filled [:task]) a/close!)
            message (promise)]
        (with-open [consumer (lsa/consume channel
                                          (fn [_] (throw (ex-info "failed" {})))
                                          {:max-attempts 1 :retry-delay-ms 1 :on-failure vector
                                           :dead-letter (lsa/get-chan client (name target))
                                           :on-error #(when (not= "failed" (ex-message %))
                                                        (deliver message (ex-message %)))})]
          (wait-until #(or (realized? message) (.isDone (.getCompletion consumer)))))
        (is (re-find #"promise channel" (deref message 0 "")))
        (is (= :task (take-value channel)))))))

(def ^:dynamic *rate* 2)

(deftest bound-fn-of-a-handler-or-a-go-block-can-be-shipped
  (let [client *client*
        price (ls/atom client (create-name) 1)
        channel (open-filled [:tick])
        apply-rate! (fn [] (try (binding [*rate* 3] (swap! price (bound-fn [value] (* value *rate*))))
                                (catch Exception e (ex-message e))))
        ;; A new thread has none of the bindings of the test, which cannot be shipped.
        start-thread #(.start (Thread. ^Runnable %))
        block-result (promise)
        handler-result (promise)
        consumer (promise)]
    (start-thread #(a/go (a/<! channel) (deliver block-result (apply-rate!))))
    (is (= 3 (await-value block-result)))
    (a/>!! channel {:id 1})
    (start-thread #(deliver consumer (lsa/consume channel (fn [_] (deliver handler-result (apply-rate!))))))
    (is (= 9 (await-value handler-result)))
    (.close ^java.io.Closeable (await-value consumer))))

(deftest sole-handler-that-has-acknowledged-takes-the-next-value-itself
  (let [channel (open-filled (map vector (range 20)))
        observed (atom [])]
    (consume-all channel
                 (fn [value]
                   (lsa/ack! channel value)
                   (let [following (a/<!! channel)]
                     (swap! observed conj value following)
                     (lsa/ack! channel following)))
                 {})
    (is (= (map vector (range 20)) @observed))))

(deftest handlers-that-continue-after-their-acknowledgement-leave-values-to-other-takers
  (let [channel (open-filled (map vector (range 6)))
        acknowledged (CountDownLatch. 2)
        release (promise)
        handled (atom [])]
    (with-open [_ (lsa/consume channel
                               (fn [value]
                                 (swap! handled conj value)
                                 (lsa/ack! channel value)
                                 (.countDown acknowledged)
                                 @release)
                               {:concurrency 2})]
      (.await acknowledged)
      (let [values (vec (repeatedly 4 #(take-value channel)))]
        (is (= [[2] [3] [4] [5]] (sort values)))
        (is (= [1 1 1 1] (map #(lsa/delivery-count channel %) values)))
        (run! #(lsa/ack! channel %) values))
      (deliver release nil)
      (a/>!! channel [6])
      (wait-until #(= 3 (count @handled))))
    (is (= [[0] [1] [6]] (sort @handled)))))

(deftest batch-take-returns-the-ready-values-in-order
  (let [channel (open-filled (map vector (range 10)))
        take-all (fn [expected-count]
                   (loop [values []]
                     (if (< (count values) expected-count)
                       (recur (into values (lsa/take-batch! channel (min 4 (- expected-count (count values))))))
                       values)))
        values (take-all 7)]
    (is (= (map vector (range 7)) values))
    (is (= {:buffered 3 :held 7} (select-keys (lsa/get-stats channel) [:buffered :held])))
    (run! #(lsa/ack! channel %) values)
    (let [deliveries (lsa/take-batch! (lsa/deliveries channel) 100)]
      (is (seq deliveries))
      (is (= (take (count deliveries) [[7] [8] [9]]) (map deref deliveries)))
      (run! #(lsa/nack! channel %) deliveries))
    (run! #(lsa/ack! channel %) (take-all 3))
    (is (= [] (lsa/take-batch! channel 100 :timeout-ms 20)))
    (a/>!! channel [10])
    (is (= {:buffered 1 :held 0} (select-keys (lsa/get-stats channel) [:buffered :held])))
    (a/close! channel)
    (is (= [[10]] (lsa/take-batch! (lsa/auto-ack channel) 100)))
    (is (nil? (lsa/take-batch! channel 100)))
    (is (thrown? IllegalArgumentException (lsa/take-batch! channel 4097)))))

(deftest handlers-above-the-start-limit-all-run-at-once
  (let [value-count 10000
        channel (lsa/chan *client* (create-name) value-count)
        gate (lsa/chan *client* (create-name) 1)
        started (CountDownLatch. value-count)]
    (dotimes [value value-count] (a/put! channel value))
    (let [consumer (lsa/consume channel
                                (fn [_]
                                  (let [result (CompletableFuture.)]
                                    (a/take! gate #(.complete result %))
                                    (.countDown started)
                                    result))
                                {:concurrency value-count})]
      (is (await-value (future (.await started) true)))
      (run! a/close! [gate channel])
      (is (nil? (await-value (.getCompletion consumer)))))))
