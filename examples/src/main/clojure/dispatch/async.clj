(ns dispatch.async
  "The job of `dispatch.core` with futures, so that a task holds no thread while it waits."
  (:require [dispatch.core :as dispatch]
            [lockstep.async :as lsa]
            [lockstep.core :as ls])
  (:import (java.util.concurrent CompletableFuture)
           (java.util.function Function)))

(set! *warn-on-reflection* true)

(defn compose
  "Returns a future of `(f result)`, which must be a future too."
  [^CompletableFuture pending f]
  (.thenCompose pending (reify Function (apply [_ result] (f result)))))

(defn dispatch!
  "As `dispatch.core/dispatch!`, but returns a future."
  ([tasks task]
   (compose (ls/deref-async (:parcel task)) #(dispatch! tasks task %)))
  ([tasks task parcel-value]
   (let [charge (dispatch/calculate-charge parcel-value task)]
     (ls/dosync-async
      (lsa/ack! tasks task)
      (dispatch/apply-task! task charge)))))

(defn count-task!
  "As `dispatch.core/count-task!`, but returns a future."
  [counter task]
  (if (:counted? task)
    (ls/swap-async! counter inc)
    (CompletableFuture/completedFuture nil)))
