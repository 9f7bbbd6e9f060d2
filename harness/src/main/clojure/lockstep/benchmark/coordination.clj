(ns lockstep.benchmark.coordination
  "The cluster objects behind lockstep.benchmark.workload.Machines."
  (:require [clojure.core.async :as a]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]))

(set! *warn-on-reflection* true)

(defn join!
  "Attaches to the objects of the run `run-name`, which `machine-index` must not have joined."
  [client run-name machine-index]
  (let [state (ls/atom client (str run-name "/coordination") {:machines #{}})
        [previous] (swap-vals! state update :machines conj machine-index)]
    (when (contains? (:machines previous) machine-index)
      (throw (IllegalArgumentException.
              (str "machine " machine-index " has already joined run " run-name
                   "; use a new --run-id, and a different --machine-index on each machine"))))
    {:machine-index machine-index
     :state state
     :chunks (lsa/chan client (str run-name "/records") 16)}))

(defn publish! [{:keys [state machine-index]} key value]
  (get (swap! state assoc-in [key machine-index] value) key))

(defn read-values [{:keys [state]} key]
  (get @state key))

(defn send-chunk! [{:keys [chunks machine-index]} chunk]
  (a/>!! chunks [machine-index chunk]))

(defn receive-chunk!
  "Returns [machine-index chunk], or nil after `timeout-ms`."
  [{:keys [chunks]} timeout-ms]
  (let [result (promise)]
    (a/take! chunks #(deliver result %))
    (when-let [message (deref result timeout-ms nil)]
      (lsa/ack! chunks message)
      message)))

(defn delete! [{:keys [state chunks]}]
  (ls/delete! state)
  (ls/delete! chunks))
