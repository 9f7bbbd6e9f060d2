(ns dispatch.steps
  "The job of `dispatch.core` as separate updates followed by an acknowledgement.

  A worker can crash between two steps, and the task is then redelivered, so each step must be
  idempotent. Prefer `dispatch.core/dispatch!`, which needs none of this."
  (:require [dispatch.core :as dispatch]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]))

(set! *warn-on-reflection* true)

(def ^:private recent-step-count
  "Must exceed the number of steps that reach one parcel while a task waits for redelivery."
  16)

(defn- step-applied? [parcel step]
  (some #(= step %) (:recent-steps parcel)))

(defn- record-step [parcel step]
  (update parcel :recent-steps #(into [step] (take (dec recent-step-count)) %)))

(defn- add-leg-once [parcel step charge]
  (if (step-applied? parcel step)
    parcel
    (-> parcel (dispatch/add-leg charge) (record-step step))))

(defn- book-or-free-once
  "A busy driver gets too many tasks to remember them all, so it ignores any but a newer one."
  [driver task]
  (if (> (:id task) (:last-task driver -1))
    (-> driver (dispatch/book-or-free task) (assoc :last-task (:id task)))
    driver))

(defn- move-stock-once! [parcel step transfer]
  (ls/dosync
   (when-not (step-applied? @parcel step)
     (swap! parcel record-step step)
     (dispatch/move-stock! transfer))))

(defn- delete-once! [parcel]
  (try
    (ls/delete! parcel)
    (catch clojure.lang.ExceptionInfo e
      (when-not (= :lockstep/not-found (:type (ex-data e)))
        (throw e)))))

(defn dispatch!
  "Applies `task` step by step, then acknowledges it on `tasks`. Returns the driver's new state, or
  nil if a newer task had reached the driver."
  ([tasks task]
   (dispatch! tasks task @(:parcel task)))
  ([tasks {:keys [id parcel driver transfer intake delivered] :as task} parcel-value]
   (let [charge (dispatch/calculate-charge parcel-value task)
         driver-state (swap! driver book-or-free-once (select-keys task [:id :parcel]))]
     (swap! parcel add-leg-once [:leg id] charge)
     (when transfer
       (move-stock-once! parcel [:stock id] transfer))
     (when intake
       (ls/create! (:parcel intake) (:value intake)))
     (when delivered
       (delete-once! delivered))
     (lsa/ack! tasks task)
     (when (= id (:last-task driver-state))
       driver-state))))
