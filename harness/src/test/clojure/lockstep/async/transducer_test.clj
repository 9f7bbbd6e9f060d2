(ns lockstep.async.transducer-test
  "The transducers and buffers that lsa/chan accepts, and the atomicity of a put's outputs."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value catch-type create-name park-alts
                     run-with-cluster take-value]])
  (:import [java.io File]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- poll-all [channel-name]
  (let [channel (lsa/auto-ack (lsa/chan *client* channel-name))]
    (vec (take-while some? (repeatedly #(a/poll! channel))))))

(defn- remove-seen-inputs [reducer]
  (let [seen (volatile! #{})]
    ((remove #(= @seen (vswap! seen conj %))) reducer)))

(deftest other-transducers-are-refused-before-the-channel-is-created
  (doseq [step [(partition-all 2) (partition-by odd?) (distinct) (dedupe) (take 1) (take-while odd?)
                (drop 1) (drop-while odd?) (take-nth 2) (map-indexed vector) (keep-indexed vector)
                (interpose 0) (halt-when odd?) remove-seen-inputs #(completing %)]
          xform [step (comp (map inc) step) (comp step (filter odd?) cat)]]
    (let [channel-name (create-name)]
      (is (thrown-with-msg? IllegalArgumentException #"lsa/put! in the same ls/dosync"
                            (lsa/chan *client* channel-name 8 xform)))
      (is (thrown? IllegalArgumentException (lsa/promise-chan *client* channel-name xform)))
      (is (true? (a/offer! (lsa/chan *client* channel-name (a/sliding-buffer 1)) :value))))))

(deftest transducer-requires-a-buffer
  (doseq [buffer [nil 0]]
    (is (thrown-with-msg? IllegalArgumentException #"a buffer"
                          (lsa/chan *client* (create-name) buffer (map inc))))))

(deftest wrapped-transducer-runs-on-each-input
  (let [channel-name (create-name)
        channel (lsa/chan *client* channel-name 8 (mapcat #(into [] (comp cat (distinct)) [%])))]
    (run! #(a/>!! channel %) [[1 1 2] [2]])
    (is (= [1 2 2] (poll-all channel-name)))))

(deftest put-with-an-invalid-output-has-no-effect
  (doseq [put [a/>!! a/offer! lsa/put! #(a/alts!! [[%1 %2]])]]
    (let [channel-name (create-name)
          channel (lsa/chan *client* channel-name 1 cat (constantly :handled))]
      (is (= [:lockstep/function-rejected :lockstep/limit-exceeded :lockstep/limit-exceeded]
             (map #(catch-type (put channel %))
                  [[1 (File. "label.pdf")] (repeat 3 (byte-array 1500000)) (range)])))
      (is (thrown? IllegalArgumentException (put channel [1 nil])))
      (is (true? (a/offer! channel [:valid])))
      (is (= [:valid] (poll-all channel-name))))))

(deftest alts-put-that-waits-during-a-close-is-delivered
  (let [channel-name (create-name)
        channel (doto (lsa/chan *client* channel-name 1 cat) (a/>!! [0]))
        result (promise)]
    (park-alts [[channel [1 2]]] #(deliver result (first %)))
    ;; The clause submits its reservation before this round trip ends.
    (lsa/get-stats channel)
    (a/close! channel)
    (is (= [0 1 2] (take-value (a/into [] (lsa/auto-ack (lsa/chan *other-client* channel-name))))))
    (is (true? (await-value result)))))

(deftest outputs-of-concurrent-puts-stay-adjacent
  (let [channel-name (create-name)
        producers (mapv (fn [client]
                          (let [channel (lsa/chan client channel-name 2 (mapcat #(repeat 3 %)))]
                            (future (dotimes [_ 20] (a/>!! channel (random-uuid))))))
                        [*client* *client* *other-client*])
        source (lsa/auto-ack (lsa/chan *client* channel-name))]
    (is (= (repeat 60 3) (map count (partition-by identity (repeatedly 180 #(take-value source))))))
    (run! await-value producers)))

(deftest each-output-has-the-delay-of-its-own-put
  (let [channel-name (create-name)
        channel (lsa/chan *client* channel-name 8 cat)]
    (lsa/put! channel [1 2] {:delay-ms 600000})
    (lsa/put! channel [3])
    (is (= [[3] 2] [(poll-all channel-name) (:delayed (lsa/get-stats channel))]))))

(deftest handles-with-different-transducers-differ
  (let [channel-name (create-name)
        [plain odd even] (map #(lsa/chan *client* channel-name 8 %) [nil (filter odd?) (filter even?)])]
    (is (= 3 (count (set [plain odd even (lsa/auto-ack odd) (lsa/chan *client* channel-name)]))))
    (a/>!! plain {:id 1})
    (is (nil? (lsa/ack! even (a/<!! odd))))))

(deftest existing-channel-refuses-a-buffer-that-behaves-differently
  (let [buffers [0 2 (a/dropping-buffer 2) (a/dropping-buffer 3) (a/sliding-buffer 2)
                 (a/sliding-buffer 3) :promise]
        open #(if (= :promise %2) (lsa/promise-chan *client* %1) (lsa/chan *client* %1 %2))]
    (doseq [existing buffers]
      (let [channel-name (create-name)
            channel (open channel-name existing)]
        (is (= channel (open channel-name existing) (open channel-name nil) (lsa/chan *client* channel-name)))
        (doseq [requested (remove #{existing} buffers)]
          (is (thrown-with-msg? lockstep.handle.LockstepException #"already exists with .*; omit the buffer"
                                (open channel-name requested))))))))

(deftest existing-fixed-buffer-keeps-its-size
  (let [channel-name (create-name)]
    (lsa/chan *client* channel-name 1)
    (is (= [true nil] (mapv #(a/offer! (lsa/chan *client* channel-name 100) %) [1 2])))))
