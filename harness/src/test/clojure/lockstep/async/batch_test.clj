(ns lockstep.async.batch-test
  "Acknowledgements and checks of several deliveries, concurrently or in one transaction."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* await-value catch-type create-name run-with-cluster take-value]]
            [lockstep.core :as ls])
  (:import [java.io Closeable]
           [java.util.concurrent CompletableFuture LinkedBlockingQueue]
           [lockstep.client LockstepClient]
           [lockstep.client.channel CallerContext Delivery HeldDeliveries RemoteChannel]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- open-channel [values]
  (let [channel (lsa/chan *client* (create-name) 1000)]
    (run! #(lsa/put! channel %) values)
    channel))

(defn- create-counter []
  (ls/atom *client* (create-name) 0))

(defn- count-held [channel]
  (:held (lsa/get-stats channel)))

(defn- finish-held-values! [channel counter batch]
  (doseq [value batch]
    (when (lsa/held? channel value)
      (swap! counter inc)
      (lsa/ack! channel value))))

(deftest concurrent-acknowledgements-of-a-go-block-finish-different-deliveries
  (doseq [taken-count [5 40]]
    (let [channel (open-channel (repeat (+ 3 taken-count) :tick))
          counter (create-counter)
          start-transaction #(ls/dosync-async (finish-held-values! channel counter [%]))]
      (dotimes [_ 3] (a/<!! channel))
      (run! await-value (take-value (a/go (dotimes [_ taken-count] (a/<! channel))
                                          (mapv start-transaction (repeat taken-count :tick)))))
      (is (= [taken-count 3] [@counter (count-held channel)])))))

(deftest concurrent-acknowledgements-of-a-handler-include-its-polled-values
  (let [channel (open-channel (repeat 5 :tick))
        results (promise)
        handle-batch (fn [value]
                       (let [batch (into [value] (take-while some?) (repeatedly #(a/poll! channel)))]
                         (deliver results (mapv #(lsa/ack-async! channel %) batch))))]
    (with-open [^Closeable _ (lsa/consume channel handle-batch)]
      (run! await-value (await-value results))
      (is (zero? (count-held channel))))))

(defn- get-held-deliveries ^HeldDeliveries []
  (.getHeldDeliveries (.getChannels ^LockstepClient *client*)))

(defn- guess-delivery
  "Claims the oldest :tick, as the transaction of an unidentified caller does until it ends."
  ^Delivery [channel]
  (.claim (get-held-deliveries) channel :tick (CallerContext/captureContext) #{} true))

(deftest handler-selects-another-delivery-while-a-guess-has-claimed-its-own
  (let [channel (open-channel [:tick])
        counter (create-counter)
        gates (LinkedBlockingQueue.)
        handled (promise)
        handle-value (fn [value]
                       (let [gate (promise)]
                         (.put gates gate)
                         (when @gate
                           (deliver handled (ls/dosync (finish-held-values! channel counter [value]))))))]
    (with-open [^Closeable _ (lsa/consume channel handle-value :concurrency 2)]
      (let [first-gate (.take gates)
            guessed (guess-delivery channel)
            _ (lsa/put! channel :tick)
            second-gate (.take gates)]
        (deliver first-gate true)
        (await-value handled)
        (is (= [1 true] [@counter (.isHeld guessed)]))
        (.unclaim (get-held-deliveries) guessed)
        (deliver second-gate false)))))

(deftest acknowledgement-of-a-delivery-waits-for-a-guess-that-has-claimed-it
  (let [^RemoteChannel channel (open-channel [:tick])
        ^Delivery delivery (await-value (.takeAsync channel))
        guessed (guess-delivery channel)
        acknowledgement (.ackAsync delivery)]
    (is (= 1 (count-held channel)))
    (.unclaim (get-held-deliveries) guessed)
    (await-value acknowledgement)
    (is (zero? (count-held channel)))))

(defn- commit-on-executor [channel counter task predicted?]
  (let [commit-task! #(if predicted?
                        (ls/dosync (when (lsa/held? channel task) (swap! counter inc) (lsa/ack! channel task)))
                        (ls/dosync (finish-held-values! channel counter [task])))
        result (promise)]
    (.start (Thread. ^Runnable #(deliver result (catch-type (commit-task!)))))
    (await-value result)))

(deftest unidentified-check-throws-while-a-revoked-keyword-has-an-equal-delivery
  (doseq [predicted? [true false]]
    (let [channel-name (create-name)
          open-with-tick #(doto (lsa/chan *client* channel-name 1) (lsa/put! :tick))
          counter (create-counter)
          _ (doto (open-with-tick) take-value lsa/delete!)
          channel (doto (open-with-tick) take-value)]
      (dotimes [_ 3]
        (is (= :lockstep/delivery-revoked (commit-on-executor channel counter :tick predicted?))))
      (is (= [0 1] [@counter (count-held channel)])))))

(deftest predicted-check-does-not-limit-a-batch
  (let [commit-batch! (fn [channel counter batch]
                        (ls/dosync (when (lsa/held? channel (first batch))
                                     (finish-held-values! channel counter batch))))]
    (testing "of handlers' deliveries"
      (let [channel (open-channel (repeat 20 :tick))
            counter (create-counter)
            results (LinkedBlockingQueue.)]
        (with-open [^Closeable _ (lsa/consume channel
                                              (fn [_] (doto (CompletableFuture.) (->> (.put results))))
                                              :concurrency 20)]
          (let [pending (vec (repeatedly 20 #(.take results)))]
            (try (commit-batch! channel counter (vec (repeat 20 :tick)))
                 (finally (run! #(.complete ^CompletableFuture % nil) pending)))))
        (is (= 20 @counter))))
    (testing "of the thread's takes"
      (let [channel (open-channel (repeat 300 :tick))
            counter (create-counter)]
        (commit-batch! channel counter (vec (repeatedly 300 #(a/<!! channel))))
        (is (= [300 0] [@counter (count-held channel)]))))))

(defn- finish-while-held! [channel task]
  (while (lsa/held? channel task)
    (lsa/ack! channel task)))

(deftest loop-of-predicted-checks-finishes-all-deliveries-of-the-caller
  (let [channel (open-channel (repeat 43 :tick))
        task :tick]
    (take-value (a/go (dotimes [_ 3] (a/<! channel)) true))
    (dotimes [_ 40] (a/<!! channel))
    (ls/dosync (when (lsa/held? channel task)
                 (finish-while-held! channel task)))
    (is (= 3 (count-held channel)))))

(deftest go-block-holds-the-keywords-that-it-polls
  (let [channel (open-channel (repeat 5 :tick))
        counter (create-counter)
        commit-batch! #(ls/dosync (finish-held-values! channel counter %) true)]
    (take-value (a/go (let [batch (into [(a/<! channel)] (take-while some?) (repeatedly #(a/poll! channel)))]
                        (a/<! (a/thread (commit-batch! batch))))))
    (is (= [5 0] [@counter (count-held channel)]))))

(deftest callback-holds-the-keywords-of-the-callback-that-called-take
  (let [channel (open-channel (repeat 5 :tick))
        counter (create-counter)
        result (promise)]
    (letfn [(collect-batch [batch]
              (if (< (count batch) 5)
                (a/take! channel #(collect-batch (conj batch %)))
                (deliver result (future (ls/dosync (finish-held-values! channel counter batch))))))]
      (collect-batch []))
    (await-value (await-value result))
    (is (= [5 0] [@counter (count-held channel)]))))

(deftest transaction-can-check-many-finished-values
  (let [channel (open-channel (map #(hash-map :parcel %) (range 300)))
        batch (vec (repeatedly 300 #(a/<!! channel)))]
    (run! #(lsa/ack! channel %) (pop batch))
    (is (= {:parcel 299}
           (ls/dosync (when-let [task (some #(when (lsa/held? channel %) %) batch)]
                        (lsa/ack! channel task)
                        task))))
    (is (zero? (count-held channel)))))
