(ns lockstep.benchmark.dispatch-producer
  "Turns a DispatchPlan into the values of the example application, and reads them back."
  (:require [dispatch.core :as dispatch]
            [lockstep.async :as lsa]
            [lockstep.benchmark.operations :as operations]
            [lockstep.core :as ls])
  (:import (java.util Optional)
           (java.util.concurrent CompletableFuture)
           (java.util.function Function)
           (lockstep.benchmark.dispatch DispatchPlan DispatchProducer DispatchState
                                        DispatchState$Driver DispatchState$Parcel Task)
           (lockstep.value Handle)))

(set! *warn-on-reflection* true)

(def ^:private notes
  "Texts that spread the encoded size of drivers and parcels from 150 to 600 bytes."
  (mapv operations/create-text (range 62 505)))

(def ^:private instructions (operations/create-text 170))

(def ^:private items (mapv #(keyword (str "item-" %)) (range 100)))

(defn- select-notes [^long index]
  (nth notes (rem index (count notes))))

(defn create-driver [^long index]
  {:id index
   :name (str "Driver " index)
   :vehicle :van
   :capacity-kg 1200
   :home-depot (rem index 997)
   :parcel nil
   :version 0
   :notes (select-notes index)})

(defn create-parcel [^long index ^long serial]
  {:id index
   :serial serial
   :weight-kg (long (DispatchPlan/getWeightKg index))
   :recipient (str "Customer " (rem index 99991))
   :postcode (+ 10000 (rem index 89989))
   :leg-count 0
   :charge 0
   :notes (select-notes index)})

(defn- create-stock [^long index]
  (zipmap (subvec items 0 (+ DispatchPlan/TRANSFERRED_ITEM_COUNT (rem (* 37 (inc index)) 91)))
          (repeat DispatchPlan/INITIAL_STOCK)))

(defn get-counter [client prefix]
  (ls/atom client (str prefix "dispatch-count")))

(defn- format-name
  "Avoids the argument sequence of `str`, since every task needs several names."
  [^String prefix ^String kind ^long index]
  (-> (StringBuilder. prefix) (.append kind) (.append "/") (.append index) (.toString)))

(defn- get-atom [client prefix kind index]
  (ls/atom client (format-name prefix kind index)))

(defn- get-depot [client prefix index]
  (ls/ref client (format-name prefix "depot" index)))

(defn- get-name ^String [^Handle handle]
  (str (.getName handle)))

(defn- parse-parcel-index [parcel]
  (let [parcel-name (get-name parcel)]
    (Long/parseLong (subs parcel-name (inc (.lastIndexOf parcel-name "/"))))))

(defn create-task [client prefix ^Task task]
  (let [transfer (.transfer task)
        turnover (.turnover task)]
    (cond-> {:id (long (.id task))
             :distance-km (long (.distanceKm task))
             :parcel (get-atom client prefix "parcel" (.parcel task))
             :driver (get-atom client prefix "driver" (.driver task))
             :counted? (.isCounted task)
             :instructions instructions}
      transfer (assoc :transfer {:from (get-depot client prefix (.from transfer))
                                 :to (get-depot client prefix (.to transfer))
                                 :item (items (.item transfer))
                                 :quantity (long (.quantity transfer))})
      turnover (assoc :intake {:parcel (get-atom client prefix "parcel" (.createdParcel turnover))
                               :value (create-parcel (.createdParcel turnover) (.serial turnover))}
                      :delivered (get-atom client prefix "parcel" (.deletedParcel turnover))))))

(defn- to-driver [{:keys [version parcel]}]
  (DispatchState$Driver. version (if parcel (parse-parcel-index parcel) DispatchState/NO_PARCEL)))

(defn- to-parcel [{:keys [serial leg-count charge]}]
  (Optional/of (DispatchState$Parcel. serial leg-count charge)))

(defn- recover-not-found
  "Returns a future that completes as `result` does, or with `default` if its object is absent."
  [^CompletableFuture result default]
  (.exceptionally result
                  (reify Function
                    (apply [_ failure]
                      (if (some #(= :lockstep/not-found (:type (ex-data %))) [failure (ex-cause failure)])
                        default
                        (throw failure))))))

(defn create-producer
  "Creates the channels `channel-names` unless they exist, and returns a DispatchProducer."
  [client prefix channel-names buffer-size]
  (let [channels (mapv #(lsa/chan client % (long buffer-size)) channel-names)]
    (reify DispatchProducer
      (resetDriver [_ index]
        (operations/load-atom! (get-atom client prefix "driver" index) (create-driver index)))
      (resetParcel [_ index serial]
        (operations/load-atom! (get-atom client prefix "parcel" index) (create-parcel index serial)))
      (deleteParcel [_ index]
        (recover-not-found (ls/delete-async! (get-atom client prefix "parcel" index)) nil))
      (resetDepot [_ index]
        (operations/load-ref! (get-depot client prefix index) (create-stock index)
                              dispatch/valid-stock?))
      (resetCounter [_]
        (operations/load-atom! (get-counter client prefix) 0))
      (putTask [_ task]
        (operations/put-async! (channels (.channel task)) (create-task client prefix task)))
      (listObjectNames [_ task]
        (let [{:keys [parcel driver transfer intake delivered]} (create-task client prefix task)]
          (into [] (keep #(some-> % get-name))
                [parcel driver (:from transfer) (:to transfer) (:parcel intake) delivered])))
      (getCounterName [_]
        (get-name (get-counter client prefix)))
      (deleteChannels [_]
        (run! ls/delete! channels))
      (readDriver [_ index]
        (operations/read-async (get-atom client prefix "driver" index) to-driver))
      (readParcel [_ index]
        (-> (operations/read-async (get-atom client prefix "parcel" index) to-parcel)
            (recover-not-found (Optional/empty))))
      (readDepot [_ index]
        (operations/read-async (get-depot client prefix index)
                               #(mapv % (subvec items 0 (count %)))))
      (readCounter [_]
        @(get-counter client prefix)))))
