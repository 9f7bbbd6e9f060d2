(ns lockstep.fault.work-queue
  "A work queue that audits `consume`'s timeouts and dead letters, fencing and statistics.

  The tasks of each key are numbered from 1. The *ledger*, an atom in the cluster, has for each key
  the last number that was `:produced`, the last one that was `:finished`, and the latest `:holder`
  as [number attempt]. A violation ends the process."
  (:require [lockstep.async :as lsa]
            [lockstep.core :as ls])
  (:import (java.util.concurrent TimeoutException)
           (lockstep.checker ViolationException)
           (lockstep.client.channel RemoteChannel)
           (lockstep.client.runtime UncaughtErrors)))

(set! *warn-on-reflection* true)

(def ^:private key-count 16)
(def ^:private max-attempts 3)
(def ^:private put-interval-ms 50)
(def ^:private handler-timeout-ms 500)
(def ^:private max-hang-ms 30000)
(def ^:private drain-timeout-ns 180e9)

(defn- check-condition [condition guarantee & details]
  (when-not condition
    (throw (ViolationException. guarantee (pr-str details)))))

(defn- report-unless-expected [error]
  (when-not (or (instance? TimeoutException error)
                (#{::failing-task :lockstep/unavailable :lockstep/outcome-unknown
                   :lockstep/delivery-revoked}
                 (:type (ex-data error))))
    (UncaughtErrors/reportError error)))

(defn- get-behaviour [{:keys [key number]}]
  ({0 :fail 1 :hang-once} (mod (+ key number) 8)))

(defn- finish-task!
  "Must be called in a transaction."
  [ledger {:keys [key number] :as task}]
  (let [finished (get-in @ledger [:finished key] 0)]
    (when (<= number finished)
      (throw (ex-info "key order: a later task has finished" {:task task :finished finished}))))
  (swap! ledger #(-> %
                     (assoc-in [:finished key] number)
                     (update :pending disj task)
                     (update :last-delivery dissoc task))))

(defn- record-holder!
  "Returns whether the delivery is held. If so, no later delivery of the key may have been."
  [{:keys [ledger tasks]} {:keys [key number] :as task} attempt]
  (ls/dosync
   (when (lsa/held? tasks task)
     (let [holder (get-in @ledger [:holder key])]
       (when (pos? (compare holder [number attempt]))
         (throw (ex-info "fencing: an ended delivery is held" {:task task :holder holder}))))
     (swap! ledger assoc-in [:holder key] [number attempt])
     (swap! ledger assoc-in [:last-delivery task] attempt)
     true)))

(defn- get-failure-signal
  "Returns the promise for the failure of the first attempt of `task`."
  [{:keys [failure-signals]} task]
  (get (swap! failure-signals update task #(or % (promise))) task))

(defn- handle-task [{:keys [ledger tasks] :as queue} task]
  (let [attempt (lsa/delivery-count tasks task)
        timed-out? (and (= [:hang-once 1] [(get-behaviour task) attempt])
                        (deref (get-failure-signal queue task) max-hang-ms false))
        held? (record-holder! queue task attempt)]
    (check-condition (not (and timed-out? held?)) "timeout" "a late handler holds" task)
    (when (= :fail (get-behaviour task))
      (throw (ex-info "the task always fails" {:type ::failing-task :task task :attempt attempt})))
    (ls/dosync (lsa/ack! tasks task)
               (finish-task! ledger task)
               nil)
    (check-condition (not timed-out?) "timeout" "a late handler acknowledged" task)))

(defn- handle-dead-letter [{:keys [ledger dead-letters]} task]
  (let [{:keys [error attempts] :as failure} (lsa/get-failure dead-letters task)
        delivery-count (:attempt (ex-data error))
        ;; Absent only if this delivery was revoked, and another holder has finished the task.
        last-delivery-count (get-in @ledger [:last-delivery task] delivery-count)]
    (check-condition (and error
                          (>= attempts max-attempts)
                          (or (not= ::failing-task (:type (ex-data error)))
                              (and (= task (:task (ex-data error)))
                                   (= max-attempts attempts)
                                   (<= attempts delivery-count)
                                   (= last-delivery-count delivery-count))))
                     "dead letter" task failure)
    (check-condition (ls/dosync (lsa/ack! dead-letters task)
                                (swap! ledger update :last-delivery dissoc task)
                                (contains? (:pending (first (swap-vals! ledger update :pending disj task)))
                                           task))
                     "dead letter" "the task had already finished" task)))

(defn- produce-task! [{:keys [ledger tasks]}]
  (let [key (rand-int key-count)]
    (ls/dosync
     (let [task {:key key :number (inc (get-in @ledger [:produced key] 0))}]
       (swap! ledger #(-> % (assoc-in [:produced key] (:number task)) (update :pending conj task)))
       (lsa/put! tasks task {:key key})))))

(defn- count-values [statistics]
  (reduce + ((juxt :buffered :delayed :held) statistics)))

(defn- count-produced [state]
  (reduce + (vals (:produced state))))

(defn- check-statistics [{:keys [ledger tasks]}]
  (let [before @ledger
        statistics (lsa/get-stats tasks)
        max-count (+ (count (:pending before)) (- (count-produced @ledger) (count-produced before)))]
    ;; A channel's shard can apply an acknowledgement after the ledger's shard has.
    (check-condition (and (<= (+ (:buffered statistics) (:delayed statistics)) max-count)
                          (<= (+ (:held statistics) (:delayed statistics)) key-count))
                     "statistics" statistics max-count)))

(defn- run-producer! [{:keys [stopped] :as queue}]
  (while (not (deref stopped put-interval-ms false))
    (try (produce-task! queue)
         (check-statistics queue)
         (catch Throwable error (report-unless-expected error)))))

(defn- create-ledger! [client]
  (or (try (ls/atom client "work-queue/ledger" {:pending #{}})
           (catch Throwable error (report-unless-expected error)))
      (recur client)))

(defn start-queue!
  "Starts a producer, and consumers that run until the client is closed."
  [^RemoteChannel tasks dead-letters]
  (let [queue {:tasks tasks
               :dead-letters dead-letters
               :ledger (create-ledger! (.getStore tasks))
               :failure-signals (atom {})
               :stopped (promise)}]
    (lsa/consume tasks (partial handle-task queue)
                 {:concurrency key-count :max-attempts max-attempts :dead-letter dead-letters
                  :retry-delay-ms 20 :timeout-ms handler-timeout-ms :on-error report-unless-expected
                  :on-failure (fn [task _ _] (deliver (get-failure-signal queue task) true))})
    (lsa/consume dead-letters (partial handle-dead-letter queue) {:on-error report-unless-expected})
    (assoc queue :producer (future (run-producer! queue)))))

(defn stop-producer! [{:keys [stopped producer]}]
  (deliver stopped true)
  @producer)

(defn audit-queue!
  "Waits until each task has finished and the channels are empty. Returns the count of tasks."
  [{:keys [ledger tasks dead-letters]}]
  (let [start-ns (System/nanoTime)]
    (loop []
      (let [state @ledger
            statistics (mapv lsa/get-stats [tasks dead-letters])]
        (if (and (empty? (:pending state)) (every? (comp zero? count-values) statistics))
          (count-produced state)
          (do (check-condition (< (- (System/nanoTime) start-ns) drain-timeout-ns)
                               "no loss" (:pending state) statistics)
              (Thread/sleep 100)
              (recur)))))))
