(ns lockstep.benchmark.features.apis
  "The same operations through each API. Those of `blocking` return their result, and the others a
  CompletableFuture. The value of an atom or a ref is a map with the key \"count\"."
  (:require [clojure.core.async :as a]
            [lockstep.async :as lsa]
            [lockstep.benchmark.operations :as operations]
            [lockstep.core :as ls])
  (:import (java.util HashMap List Map)
           (java.util.concurrent CompletableFuture)
           (java.util.function BiFunction Function)
           (lockstep.benchmark.feature JavaOperations)
           (lockstep.client.channel Delivery RemoteChannel)
           (lockstep.handle AtomHandle ReferenceHandle)))

(set! *warn-on-reflection* true)

(defn to-future ^CompletableFuture [result]
  (if (instance? CompletableFuture result) result (CompletableFuture/completedFuture result)))

(defn then
  "Applies `f` to `result`, or composes it with `result` if that is a future."
  [result f]
  (if (instance? CompletableFuture result)
    (.thenCompose ^CompletableFuture result (reify Function (apply [_ value] (to-future (f value)))))
    (f result)))

(defn capture-failure
  "Calls `f`, and gives the exception with which it fails, or nil."
  [f]
  (try (let [result (f)]
         (when (instance? CompletableFuture result)
           (.handle ^CompletableFuture result (reify BiFunction (apply [_ _ failure] failure)))))
       (catch Exception failure failure)))

(defn get-count [value]
  (get value "count"))

(defn- add-to-count [value amount]
  (update value "count" + amount))

(defn- valid-count? [value]
  (nat-int? (get-count value)))

(defn- increment-each! [refs]
  (doseq [handle refs]
    (alter handle add-to-count 1))
  (count refs))

(defn- increment-pair! [refs first-index second-index]
  (increment-each! [(refs first-index) (refs second-index)]))

(defn- sum-counts [refs]
  (transduce (map (comp get-count deref)) + refs))

(defn- compile-increment
  "Returns a function that adds 1, with code that no other one has."
  []
  (eval `(fn [value#] (assoc value# "count" (inc (get value# "count")) "code" ~(str (random-uuid))))))

(defn- create-increment-factory [swap]
  (fn [_variant]
    (let [increment (compile-increment)]
      #(swap % increment))))

(def blocking
  {:name "blocking"
   :convert-value identity
   :convert-list identity
   :read deref
   :create ls/create!
   :create-validated #(ls/create! %1 %2 :validator valid-count?)
   :delete ls/delete!
   :reset reset!
   :compare-and-set compare-and-set!
   :add #(swap! %1 add-to-count %2)
   :create-increment (create-increment-factory swap!)
   :increment-and-get-count (fn [_ handle] (ls/dosync (get-count (swap! handle add-to-count 1))))
   :increment-all (fn [_ refs] (ls/dosync (increment-each! refs)))
   :sum-all (fn [_ refs] (ls/dosync (sum-counts refs)))
   :increment-referenced (fn [_ directory] (ls/dosync (increment-each! @directory)))
   :increment-selected (fn [_ refs i j] (ls/dosync (increment-pair! refs i j)))
   :put a/>!!
   :take-and-ack (fn [channel] (doto (a/<!! channel) (->> (lsa/ack! channel))))
   :select-and-ack (fn [channels]
                     (let [[value channel] (a/alts!! channels)]
                       (lsa/ack! channel value)
                       value))})

(defn- take-async [port]
  (let [result (CompletableFuture.)]
    (a/take! port #(.complete result %))
    result))

(defn- ack-async [channel value]
  (then (lsa/ack-async! channel value) (constantly value)))

(def async
  {:name "async"
   :convert-value identity
   :convert-list identity
   :read ls/deref-async
   :create (fn [handle value] (ls/dosync-async (ls/create! handle value)))
   :create-validated (fn [handle value]
                       (ls/dosync-async (ls/create! handle value :validator valid-count?)))
   :delete ls/delete-async!
   :reset ls/reset-async!
   :compare-and-set (fn [handle old new] (ls/dosync-async (compare-and-set! handle old new)))
   :add #(ls/swap-async! %1 add-to-count %2)
   :create-increment (create-increment-factory ls/swap-async!)
   :increment-and-get-count (fn [_ handle]
                              (ls/dosync-async (get-count (swap! handle add-to-count 1))))
   :increment-all (fn [_ refs] (ls/dosync-async (increment-each! refs)))
   :sum-all (fn [_ refs] (ls/dosync-async (sum-counts refs)))
   :increment-referenced (fn [_ directory] (ls/dosync-async (increment-each! @directory)))
   :increment-selected (fn [_ refs i j] (ls/dosync-async (increment-pair! refs i j)))
   :put operations/put-async!
   :take-and-ack (fn [channel] (then (take-async channel) #(ack-async channel %)))
   :select-and-ack (fn [channels]
                     (then (take-async (a/go (a/alts! channels)))
                           (fn [[value channel]] (ack-async channel value))))})

(def java
  {:name "java"
   :convert-value #(HashMap. ^Map %)
   :convert-list #(List/copyOf %)
   :read #(.getValueAsync ^ReferenceHandle %)
   :create #(.createAsync ^ReferenceHandle %1 %2 nil)
   :create-validated #(JavaOperations/createValidated %1 %2)
   :delete #(.deleteAsync ^ReferenceHandle %)
   :reset #(.resetAsync ^AtomHandle %1 %2)
   :compare-and-set #(.compareAndSetAsync ^AtomHandle %1 %2 %3)
   :add #(JavaOperations/add %1 %2)
   :create-increment (fn [variant] #(JavaOperations/incrementWithVariant % (mod variant 720)))
   :increment-and-get-count #(JavaOperations/incrementAndGetCount %1 %2)
   :increment-all #(JavaOperations/incrementAll %1 %2)
   :sum-all #(JavaOperations/sumAll %1 %2)
   :increment-referenced #(JavaOperations/incrementReferenced %1 %2)
   :increment-selected #(JavaOperations/incrementSelected %1 %2 %3 %4)
   :put #(.putAsync ^RemoteChannel %1 %2)
   :take-and-ack (fn [^RemoteChannel channel]
                   (then (.takeAsync channel)
                         (fn [^Delivery delivery]
                           (then (.ackAsync delivery) (constantly (.getValue delivery))))))})
