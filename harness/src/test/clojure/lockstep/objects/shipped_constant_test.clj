(ns lockstep.objects.shipped-constant-test
  "The objects in Vars have the same identities and contents on a server as in the client."
  (:require [clojure.test :refer [are deftest is use-fixtures]]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture :refer [create-atom]])
  (:import (java.util Random)
           (lockstep.objects SampleTypes$Priority)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(deftype Tariff [label])
(deftype Marker [])
(defrecord Zone [id])

(def object-factories
  [#(Tariff. "express") #(Marker.) #(Zone. 1) #(reify Comparable) #(partial + 7) #(re-pattern "a") #(long-array 1)
   #(java.util.ArrayList.) #(java.util.Date. 0) #(delay 1) #(memoize inc) #(with-meta inc {:a 1}) #(ex-info "" {})
   #(Object.)])

(def first-constant nil)
(def second-constant nil)

(defn- list-identities [objects]
  (vec (for [a objects, b objects] (identical? a b))))

(deftest generated-object-graphs-keep-their-identities
  (dotimes [seed 40]
    (let [random (Random. seed)
          choose #(nth % (.nextInt random (count %)))
          leaves (vec (repeatedly 5 #((choose object-factories))))
          objects (into leaves (repeatedly 2 #(Tariff. (choose leaves))))
          [captured argument first-root second-root] (repeatedly 4 (fn [] (vec (repeatedly 3 #(choose objects)))))
          f (fn [_ passed]
              (let [reached (concat captured passed first-constant second-constant)]
                (list-identities (concat reached (keep #(when (instance? Tariff %)
                                                          (when-not (string? (.-label ^Tariff %)) (.-label ^Tariff %)))
                                                       reached)))))]
      (with-redefs [first-constant first-root second-constant second-root]
        (is (= (f nil argument) (swap! (create-atom nil) f argument)) (str "seed " seed))))))

(def express (Tariff. "express"))
(def surcharges {express 30})
(def add-fuel-charge (partial + 7))
(defmulti apply-charge identity)
(.addMethod ^clojure.lang.MultiFn apply-charge :default add-fuel-charge)
(def pricing [apply-charge add-fuel-charge])

(deftest constants-keep-their-identity-in-repeated-and-stored-calls
  (let [tariff express]
    (is (= 30 @(ls/swap-async! (create-atom SampleTypes$Priority/LOW) (fn [_] (surcharges tariff)))))
    (let [priority (create-atom SampleTypes$Priority/LOW)]
      (is (= 30 (ls/dosync @priority (surcharges tariff)))))
    (is (= 29 (swap! (create-atom 0 :validator #(< % (surcharges tariff 1))) + 29))))
  (is (true? (swap! (create-atom nil) (fn [_] (= (get-method (first pricing) 1) (second pricing)))))))

(def ranks {:same-day 0 :next-day 1 :economy 2})
(defn find-rank [level] (ranks level))

(defrecord Service [level]
  Comparable
  (compareTo [_ other] (compare (get ranks level) (get ranks (:level other)))))

(def service-ranks (into (hash-map nil nil) (map (juxt (comp ->Service key) val)) ranks))

(deftype Offer [level]
  Object
  (hashCode [_] (+ (find-rank level) (get service-ranks (->Service level) 9)))
  (equals [this other] (= (hash this) (hash other))))

(def services (into (sorted-set) (map ->Service) (keys ranks)))
(def java-services (java.util.TreeSet. ^java.util.Collection services))
(def offers (set (map ->Offer (keys ranks))))
(def java-offers (java.util.HashSet. ^java.util.Collection offers))
(def offer-groups (with-meta (hash-map offers :all) {:note "nested"}))

(deftest constants-may-depend-on-other-constants
  (are [expression] (= expression (swap! (create-atom nil) (fn [_] expression)))
    (mapv :level services)
    (mapv :level java-services)
    [(count offers) (mapv #(contains? offers (->Offer %)) [:same-day :economy])]
    [(count java-offers) (contains? java-offers (->Offer :economy))]
    [(meta offer-groups) (offer-groups (set (map ->Offer (keys ranks))))]))
