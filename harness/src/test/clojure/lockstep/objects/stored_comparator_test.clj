(ns lockstep.objects.stored-comparator-test
  "A stored comparator runs in the sandbox with its own bindings, also in a client that reads it."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [are deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.objects.fixture :as fixture :refer [catch-error-type catch-exception create-atom]])
  (:import (lockstep.objects SampleTypes$Priority)))

(use-fixtures :once fixture/with-client)

(def ^:dynamic *direction* 1)

(defrecord Stop [minute]
  Comparable
  (compareTo [_ other] (compare minute (:minute other))))

(defrecord Manifest [id]
  Object
  (toString [_] (slurp "manifest")))

(deftype Probe [id]
  clojure.lang.ILookup
  (valAt [_ _] id))

(defn- read-set [comparator & elements]
  @(create-atom (apply sorted-set-by comparator elements)))

(deftest a-client-limits-a-stored-comparator
  (are [comparator] (= :lockstep/limit-exceeded (catch-error-type (conj (read-set comparator 1) 2)))
    (fn [a _] (loop [index 0 sum 0] (if (< index 10000000000) (recur (inc index) (bit-xor sum index)) a)))
    (fn [_ _] (Long/signum (reduce + (range 1000000000))))
    (fn [_ _] (count (byte-array 70000000)))
    (fn compare-recursively [a b] (inc (compare-recursively a b)))))

(deftest a-client-refuses-the-side-effects-of-a-stored-comparator
  (are [comparator] (= :lockstep/function-rejected (catch-error-type (conj (read-set comparator 1) 2)))
    (fn [a _] (count (.getMethods (identity (class a)))))
    (fn [a _] (print "") (println) a)
    (fn [a _] (derive ::van ::vehicle) a)
    (fn [a _] (alter-meta! #'inc assoc ::changed true) a))
  (is (not (::changed (meta #'inc)))))

(deftest a-client-compares-as-the-original-does
  (are [comparator elements] (= (seq (into (sorted-set-by comparator) elements))
                                (seq (into (read-set comparator) elements)))
    > [1 3 2]
    #(compare (.length %1) (.length %2)) ["ccc" "a" "bb"]
    #(compare %2 %1) (map ->Stop [1 3 2])
    #(compare %2 %1) (SampleTypes$Priority/values)
    #(compare (:id %1) (:id %2)) (map ->Manifest [1 3 2]))
  (let [handles (repeatedly 3 #(create-atom 0))]
    (is (= (sort-by str handles) (seq (into (read-set #(compare (str %1) (str %2))) handles)))))
  (is (contains? (read-set #(compare (:id %1) (:id %2)) {:id 1}) (->Probe 1)))
  (is (= {:element 2}
         (ex-data (catch-exception (conj (read-set (fn [a _] (throw (ex-info "" {:element a}))) 1) 2))))))

(deftest a-stored-comparator-keeps-its-bindings
  (let [compare-directed #(* *direction* (compare %1 %2))]
    (doseq [numbers (binding [*direction* -1]
                      [(create-atom (sorted-set-by compare-directed 1 3 5))
                       (doto (create-atom [1 3 5]) (swap! #(into (sorted-set-by compare-directed) %)))])]
      (binding [*direction* -1]
        (is (= [5 4 3 1] (seq (swap! numbers conj 4)))))
      (testing "so its order stays that of the stored elements"
        (is (= [5 4 3 2 1] (seq (conj @numbers 2))))))))

(deftest a-comparator-that-a-client-encodes-keeps-its-bindings
  (let [channel (lsa/chan fixture/client (fixture/generate-name) 1)]
    (binding [*direction* -1]
      (a/>!! channel (sorted-set-by #(* *direction* (compare %1 %2)) 1 3)))
    (is (= [3 2 1] (seq (conj (a/<!! channel) 2))))))

(deftest a-stored-comparator-omits-bindings-that-did-not-order-its-elements
  (let [numbers (into (sorted-set-by #(* *direction* (compare %1 %2))) (range 7))
        stored (binding [*direction* -1] (create-atom numbers))]
    (is (= (range 7) (seq (swap! stored into (range 7))))))
  (let [prices (sorted-set-by #(compare (* 2 %1) (* 2 %2)) 100.1M)
        stored (with-precision 2 (create-atom prices))]
    (is (= [100.1M 100.2M] (seq (swap! stored conj 100.2M))))
    (is (= [100.1M 100.2M] (seq (with-precision 2 (swap! stored conj 100.3M)))))))

(def ^:dynamic *orders* nil)

(deftest a-stored-comparator-omits-bindings-that-it-does-not-read
  (let [sets (create-atom nil)]
    (binding [*orders* (vec (range 20000)) *direction* -1]
      (swap! sets (fn [_] (mapv (fn [id] (sorted-set-by #(* *direction* (compare %1 %2)) id -2)) (take 100 *orders*)))))
    (is (= [0 -1 -2] (seq (conj (first @sets) -1))))))

(deftest an-element-in-a-client-may-hold-local-objects
  (let [queue (read-set #(compare (:id %1) (:id %2)) {:id 1} {:id 3})
        action (delay :done)]
    (doseq [object [(atom 0) (promise) (java.io.StringReader. "") #(slurp "manifest") (range) action]]
      (is (= [1 2 3] (map :id (conj queue (with-meta {:id 2 :object object} {:object object}))))))
    (is (not (realized? action)))
    (is (= :lockstep/function-rejected (catch-error-type (conj queue {:id (atom 2)}))))
    (is (contains? (read-set #(compare (force (:id %1)) (force (:id %2))) {:id 1}) {:id (delay 1)}))
    (is (= :lockstep/function-rejected
           (catch-error-type (conj (read-set #(compare (str (:id %1)) (str (:id %2))) {:id 1}) {:id (atom 2)}))))))

(deftest a-type-test-of-a-local-object-is-right-or-refused
  (let [run-count (atom 0)
        create-comparator (fn [predicate] #(compare [(predicate (:object %1)) (:id %1)] [(predicate (:object %2)) (:id %2)]))]
    (doseq [predicate [fn? ifn? seq? sequential? coll? delay? #(instance? String %) #(instance? clojure.lang.IDeref %)
                       #(instance? Stop %)]
            :let [local-set (sorted-set-by (create-comparator predicate) {:id 1} {:id 3})
                  stored-set @(create-atom local-set)]
            object [#(swap! run-count inc) run-count (promise) (range) (delay @run-count)]
            :let [element {:id 2 :object object}]]
      (is (= (map :id (conj local-set element)) (map :id (conj stored-set element)))))
    (is (= :lockstep/function-rejected
           (catch-error-type (conj (read-set (create-comparator #(instance? clojure.lang.Atom %)) {:id 1})
                                   {:id 2 :object run-count}))))))

(deftest a-function-stores-a-wrapper-of-a-map-in-the-default-order
  (let [rates (create-atom nil)]
    (swap! rates (fn [_] (java.util.Collections/unmodifiableMap (sorted-map 1 :a))))
    (is (= :a (get @rates (int 1))))
    (is (= :a (swap! rates #(get % (int 1)))))))

(deftest a-comparator-keeps-the-locale-with-which-it-was-stored
  (let [codes (fixture/call-in-turkish
               #(fixture/create-atom (sorted-set-by (fn [^String a ^String b] (compare (.toLowerCase a) (.toLowerCase b))) "I")))]
    (is (= ["i" "I"] (seq (conj @codes "i"))))
    (is (= ["i" "I"] (seq (swap! codes conj "i"))))))
