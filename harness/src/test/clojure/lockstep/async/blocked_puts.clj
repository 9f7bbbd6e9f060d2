(ns lockstep.async.blocked-puts
  "The scenarios of BlockedPutsTest."
  (:require [clojure.core.async :as a]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures :refer [take-value]]
            [lockstep.core :as ls])
  (:import [java.io Closeable]
           [lockstep.testing TestCluster]))

(set! *warn-on-reflection* true)

(defn- acknowledge! [channel task]
  (lsa/ack! channel task))

(defn- holds-value? [channel value] (lsa/held? channel value))

(defn count-puts-before-transaction
  "Returns how many of its thread's 15 puts of 1 MB on a full channel precede that of a transaction,
  while the client holds a value. The transaction checks check-count values, and acknowledges none."
  [check-count]
  (with-open [cluster (TestCluster/start)
              ^Closeable client (ls/connect (.getServerList cluster))]
    (let [channel (doto (lsa/chan client "tasks" 1) (lsa/put! {:id 1}))
          task (take-value channel)
          padding (apply str (repeat 1000000 "x"))
          port (lsa/auto-ack channel)]
      (dotimes [_ 15] (a/put! channel padding identity))
      (case (long check-count)
        0 (ls/dosync-async (lsa/put! channel :end))
        1 (ls/dosync-async (lsa/put! channel [(lsa/held? channel task)]))
        2 (ls/dosync-async (lsa/put! channel [(lsa/held? channel task) (holds-value? channel task)])))
      ;; These round trips follow the barrier that finds the puts blocked.
      (dotimes [_ 3] (lsa/get-stats channel))
      (try (count (take-while string? (repeatedly #(take-value port))))
           (finally (lsa/delete! channel))))))

(defn- put-marker! [channel] (lsa/put! channel :end))

(defn count-puts-before-unpredicted-put
  "Returns how many of its thread's 15 puts of 1 MB on a full channel precede that of a transaction,
  which reaches its put as form-name says."
  [form-name]
  (with-open [cluster (TestCluster/start)
              ^Closeable client (ls/connect (.getServerList cluster))]
    (let [channel (lsa/chan client "tasks" 1)
          target (ls/ref client "target" channel)
          padding (apply str (repeat 1000000 "x"))
          port (lsa/auto-ack channel)]
      (dotimes [_ 15] (a/put! channel padding identity))
      (case form-name
        "helper" (ls/dosync-async (ensure target) (put-marker! channel))
        "branch" (ls/dosync-async (when @target (lsa/put! channel :end)))
        "stored handle" (ls/dosync-async (put-marker! @target)))
      ;; This transaction puts nothing, so it must not wait. It runs after the first run of the other.
      (ls/dosync (when-not (ensure target) (put-marker! channel)))
      (try (count (take-while string? (repeatedly #(take-value port))))
           (finally (lsa/delete! channel))))))

(defn requeues-behind-puts?
  "Returns whether a requeue commits after put-count puts of 1 MB by its thread on a full channel."
  [put-count]
  (with-open [cluster (TestCluster/start)
              ^Closeable client (ls/connect (.getServerList cluster))]
    (let [channel (doto (lsa/chan client "tasks" 1) (lsa/put! {:id 1}))
          task (take-value channel)
          padding (apply str (repeat 1000000 "x"))]
      (dotimes [_ put-count] (a/put! channel padding identity))
      (try (ls/dosync (acknowledge! channel task) (lsa/put! channel task))
           (finally (lsa/delete! channel))))))

(defn get-revoked-requeue-error
  "Returns the error type of a requeue after nack!, behind 15 puts of 1 MB on a full channel."
  [put-first?]
  (with-open [cluster (TestCluster/start)
              ^Closeable client (ls/connect (.getServerList cluster))]
    (let [channel (doto (lsa/chan client "tasks" 1) (lsa/put! {:id 1}))
          task (take-value channel)
          padding (apply str (repeat 1000000 "x"))]
      (lsa/nack! channel task)
      (dotimes [_ 15] (a/put! channel padding identity))
      (try (if put-first?
             (ls/dosync (lsa/put! channel task) (acknowledge! channel task))
             (ls/dosync (lsa/ack! channel task) (lsa/put! channel task)))
           (catch Exception error (:type (ex-data error)))
           (finally (lsa/delete! channel))))))
