(ns dispatch.core
  "Dispatches parcels exactly once.

  Drivers and parcels are atoms, depots are refs, and a task is a map on a channel:

    {:id 17, :distance-km 12, :parcel <atom>, :driver <atom>
     :transfer {:from <ref>, :to <ref>, :item :tyre, :quantity 4}  ; optional
     :intake {:parcel <atom>, :value {...}}                        ; optional: a parcel to create
     :delivered <atom>                                             ; optional: a parcel to delete
     :counted? true}"
  (:require [lockstep.async :as lsa]
            [lockstep.core :as ls]))

(set! *warn-on-reflection* true)

(defn valid-stock?
  "The validator of a depot."
  [stock]
  (every? nat-int? (vals stock)))

(defn book-or-free
  "Books `driver` for the parcel of `task` if the driver is free, and otherwise frees the driver."
  [driver task]
  (-> driver
      (assoc :parcel (when-not (:parcel driver) (:parcel task)))
      (update :version inc)))

(defn calculate-charge [parcel task]
  (* (:weight-kg parcel) (:distance-km task)))

(defn add-leg [parcel charge]
  (-> parcel
      (update :leg-count inc)
      (update :charge + charge)))

(defn move-stock! [{:keys [from to item quantity]}]
  (alter from update item - quantity)
  (alter to update item + quantity))

(defn apply-task!
  "Makes every change that `task` asks for, and returns the driver's new state. Call it inside
  `ls/dosync`."
  [{:keys [parcel driver transfer intake delivered] :as task} charge]
  (swap! parcel add-leg charge)
  (when transfer
    (move-stock! transfer))
  (when intake
    (ls/create! (:parcel intake) (:value intake)))
  (when delivered
    (ls/delete! delivered))
  (swap! driver book-or-free task))

(defn dispatch!
  "Applies `task` and acknowledges it on `tasks` in one transaction, so a crash cannot lose or
  repeat it. Reads the parcel first, unless `parcel-value` is given. Returns the driver's new state."
  ([tasks task]
   (dispatch! tasks task @(:parcel task)))
  ([tasks task parcel-value]
   (let [charge (calculate-charge parcel-value task)]
     (ls/dosync
      (lsa/ack! tasks task)
      (apply-task! task charge)))))

(defn count-task!
  "Adds `task` to the statistics. This runs outside the transaction: a crash can skip it."
  [counter task]
  (when (:counted? task)
    (swap! counter inc)))
