(ns lockstep.async.failure-test
  "No failure of a put or a take looks like a closed channel, or consumes a value."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value catch-type connect-client create-name
                     run-with-cluster take-value wait-until]]
            [lockstep.core :as ls])
  (:import [java.util.concurrent CompletableFuture CountDownLatch]
           [java.util.function Consumer]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- open-auto-ack [& arguments]
  (lsa/auto-ack (apply lsa/chan *client* (create-name) arguments)))

(defn- record-uncaught-errors
  "Calls f with an atom that collects the messages of uncaught exceptions."
  [f]
  (let [messages (atom [])
        previous (Thread/getDefaultUncaughtExceptionHandler)]
    (Thread/setDefaultUncaughtExceptionHandler
     (reify Thread$UncaughtExceptionHandler
       (uncaughtException [_ _ error] (swap! messages conj (str (ex-message error))))))
    (try (f messages)
         (finally (Thread/setDefaultUncaughtExceptionHandler previous)))))

(defn- start-blocked-thread
  "Returns a thread that waits in f without a timeout, or for a take, and a promise of its outcome."
  [f]
  (let [outcome (promise)
        thread (doto (Thread. ^Runnable #(deliver outcome (try (f) (catch Throwable e e)))) .start)
        waiting? (fn [^StackTraceElement frame] (= "awaitTake" (.getMethodName frame)))]
    (wait-until #(or (= Thread$State/WAITING (.getState thread))
                     (and (= Thread$State/TIMED_WAITING (.getState thread))
                          (some waiting? (.getStackTrace thread)))))
    [thread outcome]))

(defn- check-next-values-arrive
  "A clause that is still active would get one of the values, though it may need several rounds."
  [channel]
  (dotimes [index 20]
    (a/>!! channel index)
    (a/offer! (open-auto-ack 1) :round-trip)
    (is (= index (a/poll! channel)))))

(deftest an-alts-that-throws-leaves-no-clause-active
  (let [results (open-auto-ack 1)
        closed-results (with-open [client (connect-client)] (lsa/chan client (create-name) 1))
        crowded (doto (a/chan) (as-> channel (dotimes [_ 1024] (a/take! channel identity))))]
    (doseq [[description clause] {"a value that cannot be encoded" [results (Object.)]
                                  "a value over the limit" [results (byte-array (* 5 1024 1024))]
                                  "a put of a closed client" [closed-results 1]
                                  "a take of a closed client" closed-results
                                  "no port" nil
                                  "a local channel with too many takes" crowded}]
      (testing description
        (let [tasks (open-auto-ack 1)]
          (is (thrown? Throwable (a/alts!! [tasks clause] :priority true)))
          (is (= :thrown (take-value (a/go (try (a/alts! [tasks clause] :priority true)
                                                (catch Throwable _ :thrown))))))
          (check-next-values-arrive tasks))))
    (testing "a local clause before the one that throws"
      (let [local (a/chan 1)]
        (is (thrown? Throwable (a/alts!! [local [results (Object.)]] :priority true)))
        (a/>!! local :kept)
        (is (= :kept (a/poll! local)))))))

(deftest an-interrupted-take-consumes-nothing
  (doseq [take-from [a/<!! #(a/alts!! [% (a/chan)])]]
    (let [tasks (open-auto-ack 1)
          [^Thread thread outcome] (start-blocked-thread #(take-from tasks))]
      (.interrupt thread)
      (is (instance? InterruptedException (await-value outcome)))
      (check-next-values-arrive tasks))))

(deftest an-interrupt-withdraws-a-blocking-put
  (let [channel (doto (open-auto-ack 1) (lsa/put! :first))
        [^Thread thread outcome] (start-blocked-thread #(catch-type (lsa/put! channel :second)))]
    (.interrupt thread)
    (is (= :lockstep/unavailable (await-value outcome)))
    (is (= [:first nil true] [(a/poll! channel) (a/poll! channel) (lsa/put! channel :third)]))))

(deftest closing-the-client-makes-its-waiting-operations-throw
  (record-uncaught-errors
   (fn [messages]
     (let [client (connect-client)
           source (lsa/auto-ack (lsa/chan client (create-name)))
           sink (lsa/chan client (create-name))
           target (open-auto-ack 1)
           full (doto (lsa/chan client (create-name) 1) (a/>!! 0))
           callback-results (atom [])
           threads (mapv start-blocked-thread [#(a/<!! source) #(a/>!! sink 1)
                                               #(a/alts!! [source]) #(a/alts!! [[full 1]])])
           go-blocks [(a/go (catch-type (a/<! source)))
                      (a/go (catch-type (a/>! sink 1)))
                      (a/go (catch-type (a/alts! [source])))
                      (a/go (catch-type (a/alts! [[full 1]])))]]
       (a/pipe source target)
       (a/take! source #(swap! callback-results conj %))
       (a/put! sink 1 #(swap! callback-results conj %))
       (a/poll! source)
       (.close client)
       (is (= (repeat 4 :lockstep/unavailable) (map #(:type (ex-data (await-value (second %)))) threads)))
       (is (= (repeat 4 :lockstep/unavailable) (map take-value go-blocks)))
       (wait-until #(= 3 (count (filter (partial re-find #"client (is|was) closed") @messages))))
       (is (empty? @callback-results))
       (is (true? (a/offer! target :still-open)))
       (is (= :lockstep/unavailable
              (catch-type (a/<!! source))
              (catch-type (a/poll! source))
              (catch-type (a/put! sink 1))
              (catch-type (a/take! source identity))
              (catch-type (a/alts!! [source] :default :none))))))))

(deftest a-value-that-put-drops-after-returning-is-reported
  (record-uncaught-errors
   (fn [messages]
     (let [name (create-name)
           channel (lsa/chan *client* name 1)]
       (a/close! (lsa/chan *other-client* name))
       (is (true? (a/put! channel :dropped)))
       (wait-until #(some (partial re-find #"dropped its value") @messages))
       (is (false? (a/put! channel :refused)))))))

(deftest all-outputs-of-a-transducer-enter-a-buffer-with-room-for-one
  (doseq [put [a/offer! a/>!! #(first (a/alts!! [[%1 %2]] :default :full))]
          values [[1 2 3] (mapv #(str % (String. (char-array 800000 \x))) (range 5))]]
    (let [name (create-name)]
      (with-open [producer (connect-client)]
        (let [channel (lsa/chan producer name 2 cat)]
          (is (true? (await-value (future (put channel values)))))
          (is (nil? (a/offer! channel [4])))
          (a/close! channel)))
      (is (true? (= values (take-value (a/into [] (lsa/auto-ack (lsa/chan *client* name))))))))))

(deftest a-shipped-function-cannot-wait-on-a-channel
  (let [channel (lsa/chan *client* (create-name) 1)
        total (ls/atom *client* (create-name) 0)]
    (doseq [update-fn [#(do (a/>!! channel %) %) #(do (a/<!! channel) %) #(do (a/alts!! [channel]) %)]]
      (is (thrown-with-msg? Exception #"core.async operations run only in a client"
                            (swap! total update-fn))))))

(deftest the-refusal-of-a-client-operation-in-a-transaction-names-the-cause
  (let [client *client*
        channel (lsa/chan client (create-name) 1)]
    (doseq [[operation run-transaction] {"get-stats" #(ls/dosync (lsa/get-stats channel))
                                         "nack!" #(ls/dosync (lsa/nack! channel 1))
                                         "ack-async!" #(ls/dosync (lsa/ack-async! channel 1))
                                         "delivery-count" #(ls/dosync (lsa/delivery-count channel 1))
                                         "get-failure" #(ls/dosync (lsa/get-failure channel 1))
                                         "delete!" #(ls/dosync (lsa/delete! channel))
                                         "take-batch!" #(ls/dosync (lsa/take-batch! channel 2))
                                         "topic" #(ls/dosync (lsa/topic client "events"))
                                         "consume" #(ls/dosync (lsa/consume channel identity))
                                         "scan" #(ls/dosync (vec (ls/scan client "")))}]
      (is (thrown-with-msg? Exception
                            (re-pattern (str "/" operation " -> this operation runs only in a client(?!.*DeliveryHandle)"))
                            (run-transaction))))))

(defn- then-accept [^CompletableFuture future f]
  (.thenAccept future (reify Consumer (accept [_ value] (f value)))))

(defn- find-threads [name]
  (set (filter #(= name (.getName ^Thread %)) (keys (Thread/getAllStackTraces)))))

(deftest callbacks-may-block-on-further-operations
  (let [counter (ls/atom *client* (create-name) 0)
        channel (open-auto-ack 2000)
        local (a/chan 2000)]
    (doseq [block [#(a/>!! channel %)
                   #(a/alts!! [[channel %]])
                   #(a/<!! (a/go (a/>! channel %)))
                   #(a/>!! local [% @(ls/swap-async! counter inc)])]]
      (->> (repeatedly 600 #(then-accept (ls/swap-async! counter inc) block))
           doall
           (run! await-value)))
    (is (= 3000 @counter))))

(deftest a-blocked-callback-delays-no-other-channel
  (let [release (promise)
        channels (doall (repeatedly 40 #(doto (open-auto-ack 1) (a/>!! :value))))
        started-count (atom 0)]
    (doseq [channel channels]
      (a/take! channel (fn [_] (swap! started-count inc) @release)))
    (try (wait-until #(= 40 @started-count))
         (finally (deliver release true)))))

(deftest blocked-watches-use-a-bounded-number-of-threads
  (let [atoms (mapv await-value (mapv (fn [_] (ls/atom-async *client* (create-name) 0)) (range 400)))
        other-clients-threads (find-threads "lockstep-watch")
        release (CountDownLatch. 1)
        started-count (atom 0)]
    (run! deref (mapv #(future (run! (fn [handle]
                                       (add-watch handle :key (fn [& _]
                                                                (swap! started-count inc)
                                                                (.await release))))
                                     %))
                      (partition 50 atoms)))
    (try
      (run! await-value (mapv #(ls/swap-async! % inc) atoms))
      (wait-until #(<= 256 @started-count))
      (run! await-value (mapv ls/deref-async atoms))
      (is (= 256 @started-count (count (remove other-clients-threads (find-threads "lockstep-watch")))))
      (finally (.countDown release)))
    (wait-until #(= 400 @started-count))))
