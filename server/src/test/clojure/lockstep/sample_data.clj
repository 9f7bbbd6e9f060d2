(ns lockstep.sample-data
  "A small application state, which the tests of recovery write before a fault and check after it."
  (:require [clojure.core.async :as a]
            [lockstep.async :as lsa]
            [lockstep.core :as ls])
  (:import (lockstep.protocol ObjectName)))

(set! *warn-on-reflection* true)

(def ^:private object-count 24)

(def ^:private task-count 10)

(defn connect [servers credential]
  (ls/connect servers (cond-> {:name "sample"} credential (assoc :tls (str credential)))))

(defn- create-value [index]
  {:index index :tags #{:a :b} :ratio 1/3 :text (apply str (repeat 200 index))})

(defn- get-accounts [client]
  (mapv #(ls/ref client (str "account/" %)) (range object-count)))

(defn check-equal [subject expected actual]
  (when (not= expected actual)
    (throw (AssertionError. (str subject ": expected " (pr-str expected) ", found " (pr-str actual))))))

(defn- take-task! [tasks]
  (first (a/alts!! [tasks (a/timeout 30000)])))

(defn rotate-balances!
  "Moves 1 from each account to the next, in one transaction each. It leaves all balances equal."
  [client]
  (let [accounts (get-accounts client)]
    (doseq [[from to] (map vector accounts (rest (cycle accounts)))]
      (ls/dosync (alter from dec) (alter to inc)))))

(defn write-data!
  "Creates atoms, refs with a validator, and a channel of which `client` holds three values."
  [client]
  (let [minimum 0]
    (dotimes [index object-count]
      (ls/atom client (str "atom/" index) (create-value index) :meta {:owner index})
      (ls/ref client (str "account/" index) 100 :validator (fn [balance] (>= balance minimum)))))
  (rotate-balances! client)
  (let [tasks (lsa/chan client "tasks" 100)]
    (dotimes [index task-count]
      (a/>!! tasks index))
    (dotimes [_ 3]
      (take-task! tasks))))

(defn write-random-values!
  "Creates `value-count` atoms of 1 MiB each, which do not compress."
  [client value-count]
  (let [random (java.util.Random. 1)]
    (dotimes [index value-count]
      (let [content (byte-array (bit-shift-left 1 20))]
        (.nextBytes random content)
        (ls/atom client (str "random/" index) content)))))

(defn check-objects
  "Throws unless the atoms and refs are as `write-data!` left them, and accept transactions."
  [client]
  (dotimes [index object-count]
    (let [handle (ls/atom client (str "atom/" index))]
      (check-equal "an atom" [(create-value index) {:owner index}] [@handle (meta handle)])))
  (rotate-balances! client)
  (doseq [account (get-accounts client)]
    (check-equal "an overdraft" :refused (try
                                           (ls/dosync (alter account - 101))
                                           (catch IllegalStateException _ :refused)))
    (check-equal "a balance" 100 @account)))

(defn check-backup
  "Throws unless the backup at `path` has the atoms and refs that `write-data!` left."
  [client path]
  (with-open [backup (ls/open-backup client path)]
    (dotimes [index object-count]
      (check-equal "an atom" (create-value index) (ls/get-value backup (ls/atom client (str "atom/" index)))))
    (check-equal "the balances" (zipmap (get-accounts client) (repeat 100)) (into {} (ls/scan backup "account/")))))

(defn check-tasks
  "Takes every task, and throws unless each arrives once."
  [client]
  (let [tasks (lsa/chan client "tasks" 100)
        values (vec (repeatedly task-count #(take-task! tasks)))]
    (check-equal "the tasks" (range task-count) (sort values))
    (check-equal "a further task" nil (a/poll! tasks))
    (run! #(lsa/ack! tasks %) values)))

(defn- get-counters
  "Returns a ref on each shard, in shard order."
  [client shard-count]
  (mapv (fn [shard]
          (->> (map #(str "counter/" %) (range))
               (filter #(= shard (.getShard (ObjectName/of ^String %) (int shard-count))))
               first
               (ls/ref client)))
        (range shard-count)))

(defn create-counters!
  "A counter is a large value, so that its increments are logged as deltas."
  [client shard-count]
  (run! #(ls/create! % (create-value 0)) (get-counters client shard-count)))

(defn increment-counters!
  "Increments the counters of shards 0, 1 and 2 in one transaction."
  [client]
  (let [[x y z] (get-counters client 3)]
    (ls/dosync (alter x update :index inc) (alter y update :index inc) (alter z update :index inc))))

(defn read-counters [client shard-count]
  (mapv (comp :index deref) (get-counters client shard-count)))

(defn write-discovered-key!
  "Runs transactions that write one ref, whose name each reads from one of many others."
  [client transaction-count]
  (ls/ref client "discovered" 0)
  (let [pointers (mapv #(ls/ref client (str "pointer/" %) "discovered") (range 50))]
    (doseq [pointer (take transaction-count (cycle pointers))]
      (ls/dosync (alter (ls/ref client @pointer) inc)))))
