(ns lockstep.async.batch-test
  "Acknowledgements and checks of several deliveries, concurrently or in one transaction."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* await-value catch-type create-name run-with-cluster take-value wait-until]]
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

(defn- start-parked-check
  "Starts a transaction that checks task, and then waits for room in the full channel results."
  [channel task results]
  (ls/dosync-async (and (lsa/held? channel task) (lsa/put! results :done))))

(defn- open-full-channel []
  (doto (lsa/chan *client* (create-name) 1) (lsa/put! :filler)))

(deftest guessed-check-survives-the-acknowledgement-of-another-holder
  (let [^RemoteChannel channel (open-channel [:tick :tick])
        [^Delivery oldest] (doall (repeatedly 2 #(await-value (.takeAsync channel))))
        results (open-full-channel)
        check (start-parked-check channel :tick results)]
    (.ack oldest)
    (a/<!! results)
    (is (true? (await-value check)))))

(deftest check-is-false-after-the-acknowledgement-of-the-callers-only-delivery
  (let [channel (open-channel [:tick :tick])
        _ (take-value channel)
        task (a/<!! channel)
        results (open-full-channel)
        check (start-parked-check channel task results)]
    (lsa/ack! channel task)
    (a/<!! results)
    (is (false? (await-value check)))))

(deftest handler-selects-another-delivery-after-a-guess-has-finished-its-own
  (let [channel (open-channel [:tick])
        results (open-full-channel)
        checks (LinkedBlockingQueue.)
        gate (promise)
        handle-value (fn [task]
                       (.put checks (start-parked-check channel task results))
                       @gate)]
    (with-open [^Closeable _ (lsa/consume channel handle-value :concurrency 2)]
      (let [first-check (.take checks)
            _ (lsa/put! channel :tick)
            second-check (.take checks)]
        (lsa/ack! channel :tick)
        (a/go-loop [] (when (a/<! results) (recur)))
        (try (is (= [true true] (mapv await-value [first-check second-check])))
             (finally (deliver gate nil) (a/close! results)))))))

(deftest parallel-check-survives-the-acknowledgement-of-an-inherited-delivery
  (let [channel (open-channel [:tick :tick])
        results (open-full-channel)
        [acknowledge-first checks]
        (take-value (a/go (let [first-task (a/<! channel)
                                acknowledge-first (bound-fn [] (lsa/ack! channel first-task))
                                task (a/<! channel)]
                            [acknowledge-first (doall (repeatedly 2 #(start-parked-check channel task results)))])))]
    (acknowledge-first)
    (a/go-loop [] (when (a/<! results) (recur)))
    (is (= [true true] (mapv await-value checks)))
    (a/close! results)))

(deftest thread-of-a-go-block-owns-all-keywords-that-it-polls
  (let [^RemoteChannel channel (open-channel (repeat 41 :tick))
        ^Delivery other (await-value (.takeAsync channel))
        start (open-channel [:start])]
    (take-value (a/go (a/<! start)
                      (a/<! (a/thread (run! #(lsa/ack! channel %) (vec (repeatedly 40 #(a/poll! channel))))
                                      true))))
    (is (= [true 1] [(.isHeld other) (count-held channel)]))))

(deftest nack-of-a-polled-keyword-discards-no-value
  (let [channel (open-channel [:tick :tick])
        handled-count (atom 0)
        handle-value (fn [task]
                       (when (= 1 (swap! handled-count inc))
                         (lsa/nack! channel (a/poll! channel)))
                       (lsa/ack! channel task))
        errors (atom [])]
    (with-open [^Closeable _ (lsa/consume channel handle-value :max-attempts 1 :on-error #(swap! errors conj %))]
      (wait-until #(or (= 2 @handled-count) (seq @errors))))
    (is (= [2 []] [@handled-count @errors]))))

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

(deftest predicted-check-does-not-limit-a-batch-of-handlers-in-a-map
  (let [channel (open-channel (repeat 5 :tick))
        counter (create-counter)
        tasks (LinkedBlockingQueue.)
        gate (promise)]
    (with-open [^Closeable _ (lsa/consume channel (fn [task] (.put tasks task) @gate) :concurrency 5)]
      (let [batch (zipmap (range) (repeatedly 5 #(.take tasks)))
            head (batch 0)]
        (try (ls/dosync (when (lsa/held? channel head) (finish-held-values! channel counter (vals batch))))
             (finally (deliver gate nil)))))
    (is (= 5 @counter))))

(deftest waiting-check-does-not-use-the-redelivery-after-a-nack
  (doseq [take-task [a/<!! take-value]]
    (let [channel (open-channel [:tick])
          task (take-task channel)
          results (open-full-channel)
          check (start-parked-check channel task results)]
      (lsa/nack! channel task)
      (take-task channel)
      (a/<!! results)
      (is (false? (await-value check))))))

(deftest handler-takes-effect-after-a-guess-has-finished-its-delivery
  (let [channel (open-channel [:tick])
        counter (create-counter)
        results (open-full-channel)
        transactions (LinkedBlockingQueue.)
        first-run? (atom true)
        gate (promise)
        handle-value (fn [task]
                       (.put transactions
                             (if (compare-and-set! first-run? true false)
                               (ls/dosync-async (when (lsa/held? channel task)
                                                  (swap! counter inc)
                                                  (lsa/ack! channel task)
                                                  (lsa/put! results :done)))
                               :idle))
                       @gate)]
    (with-open [^Closeable _ (lsa/consume channel handle-value :concurrency 2)]
      (let [transaction (.take transactions)
            _ (lsa/put! channel :tick)
            _ (.take transactions)
            ^HeldDeliveries held (.getHeldDeliveries (.getChannels ^LockstepClient *client*))
            ;; A guess prefers an unclaimed delivery, so this one claims both.
            guesses (doall (repeatedly 2 #(.claim held channel :tick (CallerContext/captureContext) #{} false)))]
        (.ack ^Delivery (second guesses))
        (run! #(.unclaim held %) guesses)
        (a/<!! results)
        (try (await-value transaction)
             (is (= [1 0] [@counter (count-held channel)]))
             (finally (deliver gate nil)))))))

(deftest check-after-an-acknowledgement-ignores-the-keywords-of-handlers
  (let [channel (open-channel [:tick :tick])
        tasks (LinkedBlockingQueue.)
        gate (promise)]
    (with-open [^Closeable _ (lsa/consume channel (fn [task] (.put tasks task) @gate) :concurrency 2)]
      (let [task (last (repeatedly 2 #(.take tasks)))]
        (try (is (false? (ls/dosync (lsa/ack! channel task) (lsa/held? channel task))))
             (finally (deliver gate nil)))))))

(deftest guessed-check-can-use-a-later-delivery-after-the-nack-of-another-holder
  (let [^RemoteChannel channel (open-channel [:tick])
        ^Delivery guessed (await-value (.takeAsync channel))
        results (open-full-channel)
        check (start-parked-check channel :tick results)]
    (lsa/put! channel :tick)
    (await-value (.takeAsync channel))
    (.nack guessed)
    (a/<!! results)
    (is (true? (await-value check)))))

(deftest value-outside-a-sequence-is-no-batch
  (doseq [value [true :tick]]
    (let [channel (open-channel [value value])
          _ (take-value channel)
          job {:task (a/<!! channel) :kind value}]
      (ls/dosync (finish-while-held! channel (get-in job [:task])))
      (is (= 1 (count-held channel))))))

(deftest predicted-check-does-not-limit-a-batch-that-the-caller-took-in-part
  (let [channel (open-channel (repeat 5 :tick))
        counter (create-counter)
        batch (conj (vec (repeatedly 4 #(take-value channel))) (a/<!! channel))]
    (ls/dosync (when (lsa/held? channel (first batch)) (finish-held-values! channel counter batch)))
    (is (= [5 0] [@counter (count-held channel)]))))

(deftest handle-of-a-deleted-promise-channel-acknowledges-a-later-value-once
  (let [channel-name (create-name)
        channel (doto (lsa/promise-chan *client* channel-name) lsa/delete!)
        _ (lsa/put! (lsa/chan *client* channel-name 1) {:id 1})
        task (a/<!! channel)]
    (ls/dosync (lsa/ack! channel task))
    (is (= :lockstep/delivery-revoked (catch-type (ls/dosync (lsa/ack! channel task)))))))

(deftest repeated-acknowledgement-of-an-object-prefers-the-deliveries-of-its-taker
  (let [^RemoteChannel channel (open-channel (repeat 3 "task"))
        ^Delivery other (await-value (.takeAsync channel))
        [task] (doall (repeatedly 2 #(a/<!! channel)))]
    (await-value (future (ls/dosync (dotimes [_ 2] (lsa/ack! channel task)))))
    (is (= [true 1] [(.isHeld other) (count-held channel)]))))

(deftest batch-with-a-revoked-keyword-does-not-use-the-redelivery-of-another-taker
  (doseq [predicted? [true false]]
    (let [channel-name (create-name)
          open-with-ticks #(doto (lsa/chan *client* channel-name 2) (lsa/put! :tick) (lsa/put! :tick))
          counter (create-counter)
          ^RemoteChannel deleted (open-with-ticks)
          revoked (.take deleted)
          _ (lsa/delete! deleted)
          _ (is (false? (.isHeld revoked)))
          ^RemoteChannel channel (open-with-ticks)
          ^Delivery other (await-value (.takeAsync channel))
          batch [(.getValue revoked) (a/<!! channel)]]
      (is (= :lockstep/delivery-revoked
             (catch-type (if predicted?
                           (ls/dosync (when (lsa/held? channel (first batch))
                                        (finish-held-values! channel counter batch)))
                           (ls/dosync (finish-held-values! channel counter batch))))))
      (is (= [0 true] [@counter (.isHeld other)])))))

(deftest transaction-can-check-many-finished-values
  (let [channel (open-channel (map #(hash-map :parcel %) (range 300)))
        batch (vec (repeatedly 300 #(a/<!! channel)))]
    (run! #(lsa/ack! channel %) (pop batch))
    (is (= {:parcel 299}
           (ls/dosync (when-let [task (some #(when (lsa/held? channel %) %) batch)]
                        (lsa/ack! channel task)
                        task))))
    (is (zero? (count-held channel)))))
