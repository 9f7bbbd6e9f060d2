(ns ^:no-doc lockstep.async.handler-results
  "Waits for the asynchronous work that a handler of consume returns."
  (:require [clojure.core.async.impl.protocols])
  (:import [clojure.core.async.impl.protocols ReadPort]
           [clojure.lang IBlockingDeref]
           [java.util.concurrent CompletionStage ExecutionException Future]
           [lockstep.client.channel Delivery RemoteChannel]
           [lockstep.client.consumer HandlerRun]
           [lockstep.client.delivery DeliveryState]))

(set! *warn-on-reflection* true)

(defn- reject-channel
  "A go block or a thread that throws only closes its channel, as one that returns nil does. So a
  channel cannot report success. It is an ordinary result once the handler has settled delivery."
  [^Delivery delivery]
  (when-not (= DeliveryState/SETTLED (.getState (.getLease delivery)))
    (throw (IllegalStateException.
            (str "the handler of " (.getChannel delivery) " returned a core.async channel, which cannot tell"
                 " whether its work succeeded; do the work in the handler, return a future, a promise"
                 " or a CompletionStage for it, or return nil if the channel is unrelated")))))

(defn await-result
  "Returns the CompletionStage with which the handler of delivery ends, or nil if it has ended with
  result. Waits for any other future or promise, and throws its exception."
  [delivery ^HandlerRun run result]
  (cond
    (instance? CompletionStage result) result

    (or (instance? Future result) (instance? IBlockingDeref result))
    (do (.markAwaitingResult run)
        (recur delivery run (try @result (catch ExecutionException e (throw (or (ex-cause e) e))))))

    (or (instance? ReadPort result) (instance? RemoteChannel result)) (reject-channel delivery)))
