(ns lockstep.function.promotion-test
  (:require [clojure.test :refer [deftest is testing]]
            [lockstep.function.support :refer [client-codec encode-call run-shipped swap-bytes]])
  (:import (lockstep.function CapturedCall DeliveredValues TestServer)
           (lockstep.value TestHandles)))

(set! *warn-on-reflection* true)

(defn- create-table []
  (into {} (for [index (range 2000)] [index (str "row " index " " (random-uuid))])))

(defn- get-payload-size [& values]
  (alength (.payload (.call ^CapturedCall (apply encode-call values)))))

(defn- promoted?
  "Encodes `values` often, and returns whether their payload has become small."
  [& values]
  (< (last (repeatedly 100 #(apply get-payload-size values))) 100))

(defn- create-lookup [context] #(get (:table context) %))

(deftest repeatedly-captured-collection-moves-to-the-bundle
  (doseq [table [(create-table) (java.util.Map/copyOf (create-table))]
          :let [lookup (create-lookup {:table table})]]
    (is (> (get-payload-size lookup) 50000))
    (is (promoted? lookup))
    (is (= (get table 7) (run-shipped lookup 7)))
    (testing "and another collection is not mistaken for it"
      (let [other-table (create-table)]
        (is (= (other-table 7) (run-shipped (create-lookup {:table other-table}) 7)))))))

(deftest other-collections-stay-in-the-payload
  (let [table (create-table)]
    (is (not (promoted? identity table)) "an argument")
    (is (not (promoted? (create-lookup {:table (java.util.HashMap. ^java.util.Map table)}))))
    (is (not (promoted? (create-lookup {:table (assoc table :bytes (byte-array 1))}))))
    (is (not (promoted? (create-lookup {:table (assoc table :function inc)}))))))

(deftest stored-comparator-does-not-embed-a-promoted-collection
  (let [table (create-table)
        sort-rows (fn [indexes]
                    (into (sorted-set-by (fn [a b] (.compareTo ^String b ^String a)))
                          (map table indexes)))]
    (is (promoted? sort-rows))
    (is (< (alength (swap-bytes (.encode client-codec [1 2]) sort-rows)) 20000))
    (is (= [(table 2) (table 1) "a"] (seq (conj (run-shipped sort-rows [1 2]) "a"))))))

(deftest taken-argument-that-is-also-captured-is-sent-once
  (let [task {:text (apply str (repeat 1000 "x"))}
        same-task? (fn [_ argument] (identical? task argument))
        _ (DeliveredValues/addValue task :lease nil)
        call (.encodeTransaction TestServer/ENCODER (object-array [same-task? task]) false)
        [f argument] (.values (.decodeCall (TestServer/linkCall call) (.payload (.call call))))]
    (is (< (alength (.payload (.call call))) 1100))
    (is (true? (f nil argument)))))

(deftest taken-object-that-is-captured-twice-does-not-prevent-promotion
  (let [task (hash-map :id 1)
        _ (DeliveredValues/addValue task :lease nil)
        values (object-array [(create-lookup {:table (create-table) :task task}) task])
        get-size #(alength (.payload (.call (.encodeTransaction TestServer/ENCODER values false))))]
    (is (< (last (repeatedly 100 get-size)) 100))))

(deftest copied-encoding-of-a-taken-value-gives-the-same-call
  (let [create-handles (fn [handle-count] (mapv #(TestHandles/createAtom (str "a/" %)) (range handle-count)))
        encode-task (fn [task] (.encodeTransaction TestServer/ENCODER (object-array [(fn [] task)]) false))]
    (doseq [[is-plain value] [[true {:id 1 :text "x" :nested ^:m [#{:a} (list 1.5 nil)] :handles (create-handles 3)}]
                              [true {:handles (create-handles 17)}]
                              [true {:items (vec (range 64))}]
                              [false {:date (java.util.Date. 0)}]
                              [false [(byte-array 1)]]]
            :let [bytes (.encode client-codec value)
                  [^CapturedCall copied ^CapturedCall encoded]
                  (for [copies? [true false]
                        :let [decoded (.decodeAndMeasure client-codec bytes)]]
                    (do (is (= is-plain (some? (.encoding decoded))))
                        (DeliveredValues/addValue (.value decoded) :lease (when copies? (.encoding decoded)))
                        (encode-task (.value decoded))))]]
      (is (= (seq (.payload (.call encoded))) (seq (.payload (.call copied)))))
      (is (= (.handles encoded) (.handles copied)))
      (is (= (.unlistedHandles encoded) (.unlistedHandles copied))))))
