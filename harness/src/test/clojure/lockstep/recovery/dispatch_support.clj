(ns lockstep.recovery.dispatch-support
  "The parts of the dispatch job that BackupUnderLoadTest runs through the Clojure API."
  (:require [clojure.core.async :as a]
            [dispatch.core :as dispatch]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]))

(set! *warn-on-reflection* true)

(defn start-worker
  "Consumes `channel-name`, and passes the id of each task that it has applied to `on-applied`."
  [client channel-name buffer-size ^java.util.function.LongConsumer on-applied]
  (let [tasks (lsa/chan client channel-name buffer-size)]
    (lsa/consume tasks
                 (fn [task]
                   (dispatch/dispatch! tasks task)
                   (.accept on-applied (:id task)))
                 {:concurrency 32})))

(defn take-task-ids
  "Takes the `task-count` tasks of the channel. Returns the id and the delivery count of each."
  [client channel-name buffer-size task-count]
  (let [tasks (lsa/chan client channel-name buffer-size)]
    (mapv (fn [_]
            (let [task (a/<!! tasks)]
              [(:id task) (lsa/delivery-count tasks task)]))
          (range task-count))))

(defn overdraw-depot!
  "Throws if the depot has its validator."
  [client depot-name]
  (let [depot (ls/ref client depot-name)]
    (ls/dosync (alter depot assoc :item-0 -1))))

(defn create-round
  "Returns a function that increments the atoms `names` one after the other."
  [client names]
  (let [counters (mapv #(ls/atom client % 0) names)]
    (fn [] (run! #(swap! % inc) counters))))
