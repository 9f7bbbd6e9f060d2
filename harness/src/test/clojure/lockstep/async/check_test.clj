(ns lockstep.async.check-test
  "Transactions in which held? is false."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value catch-type create-name run-with-cluster]]
            [lockstep.core :as ls]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- call-if-held [channel task f]
  (if (lsa/held? channel task)
    (do (f) (lsa/ack! channel task) :done)
    :skipped))

(defn- take-task [channel]
  (lsa/put! channel {:id 1})
  (a/<!! channel))

(defn- take-finished-task [channel]
  (doto (take-task channel) (->> (lsa/ack! channel))))

(deftest false-check-needs-no-room
  (let [tasks (lsa/chan *client* (create-name) 1)
        results (lsa/chan *client* (create-name) 1)
        task (take-task tasks)]
    (doseq [expected [:done :skipped]]
      (is (= expected (ls/dosync (call-if-held tasks task #(lsa/put! results task))))))))

(defn- create-refs! [client prefix]
  (dotimes [index 3000] (ls/ref client (str prefix "/" index) 0)))

(deftest false-check-exceeds-no-limit
  (let [client *client*
        prefix (create-name)
        tasks (lsa/chan client (create-name) 1)
        finished-task (take-finished-task tasks)
        held-task (take-task tasks)]
    (doseq [f [#(create-refs! client prefix) #(long-array Integer/MAX_VALUE)]]
      (is (= :skipped (ls/dosync (call-if-held tasks finished-task f))))
      (testing "beside a delivery, which counts as a key"
        (is (= [true :skipped]
               (ls/dosync [(lsa/held? tasks held-task) (call-if-held tasks finished-task f)]))))
      (is (= :lockstep/limit-exceeded (catch-type (ls/dosync (call-if-held tasks held-task f))))))))

(deftest false-check-reads-no-large-values
  (let [tasks (lsa/chan *client* (create-name) 1)
        task (take-finished-task tasks)
        refs (mapv (fn [_] (ls/ref *client* (create-name) (byte-array 1000000))) (range 40))]
    (is (= :skipped (ls/dosync (call-if-held tasks task #(run! deref refs)))))))

(defn- take-batch
  "Returns a channel and a batch of deliveries of a keyword, whose first revoked-count are revoked."
  [revoked-count held-count]
  (let [channel-name (create-name)
        take-ticks (fn [tick-count]
                     (let [channel (lsa/deliveries (lsa/chan *client* channel-name 1))]
                       (mapv (fn [_] (lsa/put! channel :tick) (a/<!! channel)) (range tick-count))))
        revoked-ticks (take-ticks revoked-count)]
    (lsa/delete! (lsa/chan *other-client* channel-name))
    [(lsa/chan *client* channel-name 1) (into revoked-ticks (take-ticks held-count))]))

(deftest revoked-delivery-hides-no-other-of-its-batch
  (doseq [revoked-count [1 2]
          held-count [0 1 3]]
    (let [[channel batch] (take-batch revoked-count held-count)]
      (is (= (concat (repeat revoked-count [false :skipped]) (repeat held-count [true :done]))
             (ls/dosync (mapv (fn [tick] [(lsa/held? channel tick) (call-if-held channel tick vector)]) batch))))
      (is (zero? (:held (lsa/get-stats channel)))))))

(deftest transaction-can-check-many-finished-values
  (let [channel (lsa/chan *client* (create-name) 1)
        batch (vec (repeatedly 300 #(take-task channel)))]
    (run! #(lsa/ack! channel %) (pop batch))
    (is (= (conj (vec (repeat 299 :skipped)) :done)
           (ls/dosync (mapv #(call-if-held channel % vector) batch))))
    (is (zero? (:held (lsa/get-stats channel))))))

(deftest waiting-check-does-not-use-the-redelivery-after-a-nack
  (let [channel (lsa/chan *client* (create-name) 1)
        results (doto (lsa/chan *client* (create-name) 1) (lsa/put! :filler))
        task (take-task channel)
        check (ls/dosync-async (and (lsa/held? channel task) (lsa/put! results :done)))]
    (lsa/nack! channel task)
    (a/<!! channel)
    (a/<!! results)
    (is (false? (await-value check)))))
