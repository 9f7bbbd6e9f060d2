(ns lockstep.objects.value-differential-test
  "Applies seeded chains of functions to generated values, in a Clojure atom and in a Lockstep atom,
  and compares every observable property after each step. Most functions name no class, so the
  server has only what the stored value tells it."
  (:require [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.objects.fixture :as fixture :refer [create-atom]])
  (:import (java.time DayOfWeek)
           (java.util Collection EnumSet Random TreeSet)
           (lockstep.objects SampleTypes$Priority SampleTypes$Shipment)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(defprotocol Ranked (get-rank [this]))

(defrecord Plain [amount])
(defrecord Bin [^long amount ^double ratio ^int slot ^boolean open])
(defrecord Stop [amount]
  Comparable
  (compareTo [_ other] (compare (:amount other) amount)))
(defrecord Job [^long amount]
  Ranked
  (get-rank [_] (- amount)))
(defrecord Price [amount]
  clojure.lang.IFn
  (invoke [_ factor] (* factor amount))
  Object
  (toString [_] (str "$" amount)))

(def ^:private ^:dynamic ^Random *random*)

(defn- generate-int [bound] (long (.nextInt *random* (int bound))))
(defn- choose [options] (nth options (generate-int (count options))))
(defn- generate-priority [] (choose (SampleTypes$Priority/values)))
(defn- generate-several [generate] (vec (repeatedly (inc (generate-int 5)) generate)))

(defn- generate-record []
  ((choose [->Plain #(->Bin % 0.5 1 true) ->Stop ->Job ->Price]) (generate-int 20)))

(defn- generate-comparables []
  (generate-several (choose [#(->Stop (generate-int 20))
                             generate-priority
                             #(choose (DayOfWeek/values))
                             #(SampleTypes$Shipment. (generate-int 20) (generate-priority))])))

(defn- generate-value []
  (case (int (generate-int 14))
    (0 1 2) (generate-record)
    3 (generate-comparables)
    4 (into (sorted-set) (generate-comparables))
    5 (into (sorted-set-by #(compare (get-rank %1) (get-rank %2)))
            (generate-several #(->Job (generate-int 20))))
    6 (into-array (generate-comparables))
    7 ((choose [int-array double-array into-array]) (generate-several #(generate-int 9)))
    8 (into-array (generate-several #(choose [:a :b])))
    9 (apply vector-of (choose [:int :long :float]) (generate-several #(generate-int 9)))
    10 (reduce #(with-meta (conj %1 %2) (choose [nil {:rank %2}])) () (generate-several #(generate-int 9)))
    11 (TreeSet. ^Collection (generate-comparables))
    12 (EnumSet/of ^Enum (generate-priority) ^Enum (generate-priority))
    13 (generate-several generate-record)))

(defn- generate-function []
  (let [number (choose [3 1.25 7/2 nil 1e10])
        field (choose [:amount :amount :ratio :slot :extra])]
    (choose [identity identity rest pop sort vec (comp vec reverse) #(conj % (first %))
             #(assoc % field number) #(update % field * number) #(dissoc % field) #(merge % {field number})
             #(conj % number) #(disj % (first %)) #(contains? % (last %)) #(vary-meta % assoc :seen true)
             #(mapv (fn [element] (instance? Comparable element)) %) #(vector % (ifn? %)) #(% 2)
             #(compare (first %) (last %)) #(satisfies? Ranked %) #(mapv get-rank %)
             #(.getName (class %)) #(mapv (fn [element] (.getName (class element))) %)
             #(mapv (fn [element] (if (record? element) (:amount element) (str element))) %)
             #(subvec % 1) #(cons 0 %)])))

(defn- describe-value [value]
  (cond
    (nil? value) nil
    (seq? value) [:seq (map (juxt list? meta) (take-while seq (iterate rest value))) (mapv describe-value value)]
    (vector? value) [:vector (meta value) (mapv describe-value value)]
    (or (coll? value) (instance? Collection value) (.isArray (class value)))
    [(class value) (meta value) (mapv describe-value value)]
    :else [(class value) value]))

(defn- run-step [state f]
  (try [:returned (describe-value (swap! state f)) (describe-value @state)]
       (catch Exception e [:threw (class e)])))

(defn- observes-sequence-class?
  "The concrete class of a sequence, a subvec or a map entry is the one property that a copy may change."
  [outcome]
  (boolean (re-find #"\"clojure\.(lang\.[\w$]*(Seq|Cons|Vector\$|Entry|Range)|core\.VecSeq)" (pr-str outcome))))

(def ^:private program-count (* 25 (Long/getLong "lockstep.differential.programs" 12)))

(deftest value-programs-match-clojure
  (let [outcome-kinds
        (for [seed (range program-count)
              :let [[value & functions] (binding [*random* (Random. (hash seed))]
                                          (into [(generate-value)] (repeatedly 6 generate-function)))
                    local (atom value)
                    remote (create-atom value)]
              f functions
              :let [previous @local
                    expected (run-step local f)]
              :while (not (observes-sequence-class? expected))]
          (do (is (= expected (run-step remote f)) (pr-str "seed" seed f previous))
              (first expected)))
        {:keys [returned threw]} (frequencies outcome-kinds)]
    (is (< program-count returned))
    (is (pos? threw))))
