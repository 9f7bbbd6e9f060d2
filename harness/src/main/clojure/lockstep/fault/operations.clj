(ns lockstep.fault.operations
  "The operations of the fault scenarios. Every atom and ref holds a version:
  [number writer-id previous-writer-id]. The functions that end in ! return a CompletableFuture."
  (:require [lockstep.async :as lsa]
            [lockstep.core :as ls]))

(set! *warn-on-reflection* true)

(def ^:private initial-version [0 0 0])

(defn- advance-version [[number writer-id] operation-id]
  [(inc number) operation-id writer-id])

(defn get-handle [client name ref?]
  (if ref? (ls/ref client name) (ls/atom client name)))

(defn create-object! [client name ref?]
  (if ref?
    (ls/ref-async client name initial-version)
    (ls/atom-async client name initial-version)))

(defn read-version! [handle]
  (ls/deref-async handle))

(defn swap-version! [handle operation-id]
  (ls/swap-async! handle advance-version operation-id))

(defn create-step [handle ref? write?]
  {:handle handle :ref? ref? :write? write?})

(defn- run-steps [steps operation-id]
  (mapv (fn [{:keys [handle ref? write?]}]
          (cond (not write?) @handle
                ref? (alter handle advance-version operation-id)
                :else (swap! handle advance-version operation-id)))
        steps))

(defn create-task [operation-id]
  {:id operation-id})

(defn get-task-id [task]
  (:id task))

;; Each transaction returns the version that each of its steps read or wrote.

(defn transact! [steps operation-id]
  (let [steps (vec steps)]
    (ls/dosync-async (run-steps steps operation-id))))

(defn transact-and-put! [steps operation-id channel delay-ms key]
  (let [steps (vec steps)]
    (ls/dosync-async
     (lsa/put! channel (create-task operation-id) {:delay-ms delay-ms :key key})
     (run-steps steps operation-id))))

(defn transact-and-ack! [steps operation-id channel task]
  (let [steps (vec steps)]
    (ls/dosync-async
     (lsa/ack! channel task)
     (run-steps steps operation-id))))

(defn watch-version
  "Passes each new version of `handle` to `listener`."
  [handle ^java.util.function.Consumer listener]
  (add-watch handle ::version (fn [_ _ _ version] (.accept listener version))))

(defn set-ttl
  "Sets the TTL of the atom `handle`, in a transaction that also reads `other-handle`. The atom's
  value is whether it has a TTL."
  [other-handle handle ttl-ms create?]
  (ls/dosync
   @other-handle
   (if create?
     (ls/create! handle (some? ttl-ms) :ttl-ms ttl-ms)
     (do (reset! handle (some? ttl-ms))
         (ls/set-ttl! handle ttl-ms)))))

(defn create-validator
  "Returns a validator that accepts every value by returning `generation`."
  [generation]
  (fn [_] generation))
