(ns lockstep.async.transducer-test
  "What becomes of the inputs that a transducer holds after their puts have succeeded."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.protocols :as impl]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value catch-type connect-client create-name
                     run-with-cluster take-value wait-until]])
  (:import [java.io File]
           [java.lang.ref Reference]
           [lockstep.client.channel RemoteChannel]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- poll-all [channel-name]
  (let [channel (lsa/auto-ack (lsa/chan *client* channel-name))]
    (vec (take-while some? (repeatedly #(a/poll! channel))))))

(defn- recreate-channel! [channel-name]
  (lsa/delete! (lsa/chan *other-client* channel-name))
  (lsa/chan *other-client* channel-name 1000))

(deftest closing-the-client-puts-outputs-that-wait-for-room
  (doseq [[values expected] [[[2] [:filler [1 2]]]
                             [[2 3 4 5] [:filler [1 2] [3 4] [5]]]]]
    (let [channel-name (create-name)]
      (with-open [producer (connect-client)]
        (let [pairs (lsa/chan producer channel-name 1 (partition-all 2))]
          (doto (lsa/chan producer channel-name) (a/>!! :filler) (a/put! :withdrawn identity))
          (a/>!! pairs 1)
          (run! #(a/put! pairs %) values)))
      (is (= expected (poll-all channel-name))))))

(deftest inputs-are-deleted-with-their-channel
  (doseq [finish! [(fn [_ _]) (fn [_ pairs] (a/close! pairs)) (fn [plain _] (a/close! plain))]]
    (let [channel-name (create-name)]
      (with-open [producer (connect-client)]
        (let [pairs (doto (lsa/chan producer channel-name 1 (partition-all 2)) (a/>!! :deleted))]
          (recreate-channel! channel-name)
          (finish! (lsa/chan producer channel-name) pairs)))
      (is (= [] (poll-all channel-name))))))

(deftest handle-continues-with-a-new-state-on-a-recreated-channel
  (doseq [size [2 3]
          put-all! [(fn [channel values] (mapv #(a/>!! channel %) values))
                    (fn [channel values] (mapv #(a/offer! channel %) values))
                    (fn [channel values] (mapv #(first (a/alts!! [[channel %]])) values))
                    (fn [^RemoteChannel channel values] (mapv await-value (mapv #(.putAsync channel %) values)))]]
    (let [channel-name (create-name)
          batches (doto (lsa/chan *client* channel-name 1 (partition-all size)) (a/>!! :deleted))]
      (recreate-channel! channel-name)
      (is (= (repeat 100 true) (put-all! batches (range 100))))
      (a/close! batches)
      (is (= (partition-all size (range 100)) (poll-all channel-name))))))

(deftest input-of-a-refused-put-does-not-enter-a-recreated-channel
  (let [channel-name (create-name)
        pairs (doto (lsa/chan *client* channel-name 1 (partition-all 2)) lsa/delete!)]
    (is (false? (a/>!! pairs :refused)))
    (recreate-channel! channel-name)
    (run! #(a/>!! pairs %) [1 2])
    (is (= [[1 2]] (poll-all channel-name)))))

(deftest invalid-element-does-not-discard-its-batch
  (doseq [[invalid error-type] [[(File. "label.pdf") :lockstep/function-rejected]
                                [(byte-array 5000000) :lockstep/limit-exceeded]]
          [xform rejected?] [[(partition-all 3) true]
                             [(partition-all 4) false]
                             [(comp (map identity) (partition-all 10)) false]
                             [(partition-by #{4}) false]]]
    (let [channel-name (create-name)
          ^RemoteChannel batches (lsa/chan *client* channel-name 8 xform)
          errors (filterv #{error-type} (map #(catch-type (a/>!! batches %)) [1 2 invalid 4]))]
      (catch-type (a/close! batches))
      (is (= [(if rejected? [error-type] []) [1 2 4] true]
             [errors (apply concat (poll-all channel-name)) (.isClosed batches)])))))

(deftest failing-lazy-element-does-not-discard-its-batch
  (let [channel-name (create-name)
        pairs (doto (lsa/chan *client* channel-name 8 (partition-all 2)) (a/>!! 1))]
    (is (thrown? RuntimeException (a/>!! pairs (iterate #(/ % 0) 1))))
    (is (= [[1]] (poll-all channel-name)))))

(deftest batch-over-the-size-limit-is-split
  (let [channel-name (create-name)
        batches (lsa/chan *client* channel-name 8 (partition-all 3))]
    (dotimes [id 3] (a/>!! batches {:id id :payload (byte-array 1500000)}))
    (is (= [0 1 2] (map :id (apply concat (poll-all channel-name)))))))

(deftest put-during-a-close-is-refused-or-delivered
  (let [channel-name (create-name)
        pairs (lsa/chan *client* channel-name 8 (partition-all 2))
        accepted (promise)
        producer (Thread. ^Runnable #(deliver accepted (a/>!! pairs :late)))
        ;; Its completion runs after the flush of pairs, and before the close is submitted.
        start-producer (fn [reducer]
                         (completing reducer
                                     #(do (.start producer)
                                          (wait-until (fn [] (not= Thread$State/RUNNABLE (.getState producer))))
                                          %)))]
    (a/close! (lsa/chan *client* channel-name 8 start-producer))
    (is (= (if (await-value accepted) [[:late]] []) (poll-all channel-name)))))

(deftest handles-with-different-transducers-differ
  (let [channel-name (create-name)
        [plain odd even] (map #(lsa/chan *client* channel-name 8 %) [nil (filter odd?) (filter even?)])]
    (is (= 3 (count (set [plain odd even (lsa/auto-ack odd) (lsa/chan *client* channel-name)]))))
    (a/>!! plain :task)
    (is (nil? (lsa/ack! even (a/<!! odd))))))

(defn- sum-inputs [reducer]
  (let [sum (volatile! 0)]
    (completing (fn [result value] (vswap! sum + value) result) #(reducer (reducer % @sum)))))

(deftest close-by-another-client-puts-the-final-outputs
  (doseq [[xform expected] [[(partition-all 2) [[1 2] [3]]]
                            [(comp (partition-all 2) (map set)) [#{1 2} #{3}]]
                            [sum-inputs [6]]]]
    (let [channel-name (create-name)
          channel (lsa/chan *client* channel-name 1 xform)]
      (run! #(a/>!! channel %) [1 2 3])
      (a/close! (lsa/chan *other-client* channel-name))
      (is (= [false false expected] [(a/>!! channel 4) (a/>!! channel 5) (poll-all channel-name)]))
      (is (nil? (take-value channel))))))

(deftest puts-that-race-with-the-close-of-another-client-are-refused-or-delivered
  (dotimes [_ 50]
    (let [channel-name (create-name)
          source (lsa/auto-ack (lsa/chan *other-client* channel-name 2))
          producers (mapv (fn [id]
                            (let [batches (lsa/chan *client* channel-name 2 (partition-all 3))]
                              (future (into [] (take-while #(a/>!! batches %)) (iterate #(+ 2 %) id)))))
                          [0 1])
          delivered (a/reduce into (take-value source) source)]
      (a/close! source)
      (is (= (sort (mapcat await-value producers)) (sort (take-value delivered)))))))

(deftest final-outputs-follow-more-puts-than-a-session-may-park
  (let [channel-name (create-name)
        pairs (doto (lsa/chan *client* channel-name 1 (partition-all 2)) (a/>!! 0))]
    (dotimes [_ 16000] (a/put! pairs 0))
    (a/close! (lsa/chan *other-client* channel-name))
    (let [source (lsa/auto-ack pairs)]
      (is (= 8001 (count (take-while some? (repeatedly #(take-value source)))))))))

(deftest input-of-overlapping-puts-is-deleted-with-its-channel
  (doseq [full? [false true]]
    (let [channel-name (create-name)
          ^RemoteChannel groups (lsa/chan *client* channel-name 1 (partition-by odd?))
          _ (when full? (a/>!! (lsa/chan *client* channel-name) :filler))
          puts (mapv #(.putAsync groups %) [1 2])]
      (take-value groups)
      (run! await-value puts)
      (recreate-channel! channel-name)
      (is (= [true []] [(a/>!! groups 3) (poll-all channel-name)])))))

(deftest close-awaits-any-number-of-handles
  (doseq [create-filler-name [(constantly (create-name)) create-name]]
    (with-open [producer (connect-client)]
      (let [open-pairs #(doto (lsa/chan producer % 1 (partition-all 2)) (a/>!! :first))
            channel-name (create-name)
            fillers (doall (pmap open-pairs (mapv (fn [_] (create-filler-name)) (range 2100))))
            pairs (open-pairs channel-name)]
        (a/close! (lsa/chan *other-client* channel-name))
        (is (= [[:first]] (poll-all channel-name)))
        (Reference/reachabilityFence [fillers pairs])))))

(deftest put-is-refused-if-a-close-could-not-await-its-input
  (with-open [producer (connect-client)]
    (let [[extra-name & names] (mapv #(str "{one-shard}" %) (range 2049))
          open-pairs #(lsa/chan producer % 8 (partition-all 2))
          handles (doall (pmap #(doto (open-pairs %) (a/>!! :first)) names))
          pairs (open-pairs extra-name)]
      (is (= (repeat 3 :lockstep/limit-exceeded)
             (map #(catch-type (% pairs :refused)) [a/>!! a/offer! #(a/alts!! [[%1 %2]])])))
      (is (true? (a/>!! (first handles) :second)))
      (a/close! (lsa/chan *other-client* (first names)))
      (is (true? (a/>!! pairs :accepted)))
      (a/close! (lsa/chan *other-client* extra-name))
      (is (= [[:accepted]] (poll-all extra-name)))
      (Reference/reachabilityFence handles))))

(defn- collect-triples [reducer]
  (let [batch (volatile! [])]
    (fn ([result] (reducer (cond-> result (seq @batch) (reducer @batch))))
      ([result value]
       (let [values (vswap! batch conj value)]
         (if (= 3 (count values))
           (do (vreset! batch []) (reducer result values))
           result))))))

(deftest invalid-input-discards-no-input-that-is-regrouped-with-it
  (doseq [[xform expected] [[(comp (partition-all 3) cat) [1 2 4]]
                            [(comp (partition-all 4) cat) [1 2 4]]
                            [(comp (partition-all 3) cat (map #(hash-map :id %))) [{:id 1} {:id 2} {:id 4}]]
                            [(comp (partition-all 3) (map set)) [#{1 2} #{4}]]
                            [(comp (partition-all 10) (map reverse)) [[4 2 1]]]
                            [(comp (partition-by #{1 4}) (map set)) [#{1} #{2} #{4}]]
                            [collect-triples [[1 2] [4]]]]]
    (let [channel-name (create-name)
          channel (lsa/chan *client* channel-name 8 xform)]
      (run! #(catch-type (a/>!! channel %)) [1 2 (File. "label.pdf")])
      (is (true? (a/>!! channel 4)))
      (a/close! channel)
      (is (= expected (poll-all channel-name))))))

(deftest computed-output-is-refused-as-a-whole
  (doseq [xform [(comp (partition-all 2) (map #(conj % :end)))
                 (comp (drop 1) (mapcat #(vector :start %)))]]
    (let [channel-name (create-name)
          channel (doto (lsa/chan *client* channel-name 8 xform) (a/>!! 1))]
      (is (= [:lockstep/function-rejected []]
             [(catch-type (a/>!! channel (File. "label.pdf"))) (poll-all channel-name)])))))

(deftest alts-put-that-waits-during-a-close-is-delivered
  (doseq [closing-client [*client* *other-client*]
          later-inputs [[] [:refused]]
          [earlier-inputs expected] [[[] [:filler [2]]] [[1] [:filler [1 2]]]]]
    (let [channel-name (create-name)
          pairs (lsa/chan *client* channel-name 1 (partition-all 2))
          plain (doto (lsa/chan closing-client channel-name) (a/>!! :filler))
          selection (promise)]
      (run! #(a/>!! pairs %) earlier-inputs)
      (is (nil? (a/do-alts #(deliver selection %) [[pairs 2]] {})))
      ;; The clause's reservation precedes this request.
      (lsa/get-stats pairs)
      (a/close! plain)
      (is (not-any? #(a/>!! pairs %) later-inputs))
      (is (= expected (take-value (a/into [] (lsa/auto-ack plain)))))
      (is (true? (first (await-value selection)))))))

(deftest alts-put-that-a-close-selects-does-not-wait-behind-another-put
  (let [channel-name (create-name)
        pairs (doto (lsa/chan *client* channel-name 1 (partition-all 2)) (a/>!! 1))
        source (doto (lsa/chan *other-client* channel-name) (a/>!! :filler))
        selection (promise)]
    (a/do-alts #(deliver selection %) [[pairs 2]] {})
    (doto (lsa/chan *client* channel-name) (a/put! :later) lsa/get-stats)
    (a/close! source)
    (is (true? (first (await-value selection))))
    (is (= [[1 2]] (filter vector? (take-value (a/into [] (lsa/auto-ack source))))))))

(defn- start-alts-put [channel value & other-ports]
  (let [selection (promise)]
    (is (nil? (a/do-alts #(deliver selection (first %)) (into [[channel value]] other-ports) {})))
    selection))

(deftest alts-puts-that-wait-during-a-close-use-the-state-of-their-handle
  (doseq [step [(drop 1) (drop-while odd?) (distinct) (map-indexed vector) (take 4)]
          closer [:other-client :plain-handle :same-handle]]
    (let [xform (comp step (partition-all 3))
          channel-name (create-name)
          channel (doto (lsa/chan *client* channel-name 1 xform) (a/>!! 1) (a/>!! 2))
          source (doto (lsa/chan *other-client* channel-name) (a/>!! :filler))
          selections (mapv #(start-alts-put channel %) [1 3])
          cancellation (a/chan)
          cancelled-selection (start-alts-put channel 4 cancellation)]
      ;; The reservations of the clauses precede this request.
      (lsa/get-stats channel)
      (a/close! cancellation)
      (is (nil? (await-value cancelled-selection)))
      (a/close! (case closer :other-client source :plain-handle (lsa/chan *client* channel-name) channel))
      (is (= (into [:filler] xform [1 2 1 3]) (take-value (a/into [] (lsa/auto-ack source)))))
      (is (= [true true] (mapv await-value selections))))))

(deftest put-is-refused-if-a-close-follows-its-selection
  (let [channel-name (create-name)
        pairs (doto (lsa/chan *client* channel-name 4 (partition-all 2)) (a/>!! 1))
        source (lsa/chan *other-client* channel-name)
        result (promise)
        handler (reify
                  java.util.concurrent.locks.Lock
                  (lock [_])
                  (unlock [_])
                  impl/Handler
                  (active? [_] true)
                  (blockable? [_] true)
                  (lock-id [_] Long/MAX_VALUE)
                  (commit [_] (a/close! source) #(deliver result %)))]
    (is (false? (if-let [box (impl/put! pairs 2 handler)] @box (await-value result))))
    (is (= [[1]] (take-value (a/into [] (lsa/auto-ack source)))))))
