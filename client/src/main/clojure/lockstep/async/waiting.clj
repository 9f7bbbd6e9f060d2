(ns ^:no-doc lockstep.async.waiting
  "Lets the waiting operations of core.async throw when they fail on a Lockstep channel.

  A port can only give core.async a value, and is not told when its caller stops waiting. So this
  wraps <!!, >!!, alts!! and do-alts, and the functions behind <!, >! and alts!. Calls without a
  Lockstep channel go to the original functions."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.dispatch :as dispatch]
            [clojure.core.async.impl.ioc-macros :as ioc]
            [clojure.core.async.impl.protocols :as impl]
            [lockstep.async.adapter :as adapter]
            [lockstep.async.callers :refer [find-error-handler resume-go-block throw-in-go-block]])
  (:import [clojure.lang Var]
           [java.util.concurrent CompletableFuture]
           [lockstep.client.channel ChannelPort RemoteChannel UntakenOfferException]
           [lockstep.client.runtime UncaughtErrors]))

(set! *warn-on-reflection* true)

(defn- remote? [port]
  (instance? RemoteChannel port))

(defn- any-remote? [clauses]
  (some #(remote? (if (vector? %) (nth % 0 nil) %)) clauses))

(defn- take-blocking [original port]
  (if (remote? port)
    (do (dispatch/check-blocking-in-dispatch)
        (ChannelPort/takeBlocking port))
    (original port)))

(defn- put-blocking [original port value]
  (if (remote? port)
    (do (dispatch/check-blocking-in-dispatch)
        (ChannelPort/putBlocking port value))
    (original port value)))

(defn- await-selection
  "Returns the value of selection. An interrupt withdraws the clauses, unless one has already won."
  [^CompletableFuture selection parked-clause]
  (try
    (.get selection)
    (catch InterruptedException e
      (when (or (nil? parked-clause) (adapter/withdraw-clauses! parked-clause))
        (throw e))
      (.interrupt (Thread/currentThread))
      (.join selection))))

(defn- assign-taken-value!
  "Records the calling thread as the taker, if a take from a Lockstep channel has won."
  [[value port] clauses]
  (when (and (remote? port) (some? value) (some #(identical? port %) clauses))
    (.assignToCallingThread ^RemoteChannel port value)))

(defn- start-alts
  "Like adapter/start-alts, but starts again if that throws an UntakenOfferException."
  [callback clauses options]
  (or (try (adapter/start-alts callback clauses options)
           (catch UntakenOfferException _ nil))
      (recur callback clauses options)))

(defn- select-remote [clauses options]
  (let [selection (CompletableFuture.)
        finish #(.complete selection %)
        callback (with-meta finish {:on-caller? true ::adapter/on-error finish})
        [box parked-clause] (start-alts callback clauses options)
        result (if box @box (await-selection selection parked-clause))]
    (condp instance? result
      UntakenOfferException (if (Thread/interrupted)
                              (throw (InterruptedException.))
                              (recur clauses options))
      Throwable (throw result)
      (doto result (assign-taken-value! clauses)))))

(defn- select-blocking [original clauses & options]
  (if (any-remote? clauses)
    (do (dispatch/check-blocking-in-dispatch)
        (select-remote clauses (apply hash-map options)))
    (apply original clauses options)))

(defn- park-go-block
  "Calls start with a callback that resumes the go block. start returns a box if it has a result."
  [state block start]
  (when-let [box (start (with-meta #(resume-go-block state block %)
                          {::adapter/on-error #(throw-in-go-block state %) ::adapter/go-state state}))]
    (ioc/aset-all! state ioc/VALUE-IDX @box ioc/STATE-IDX block)
    :recur))

(defn- take-parking [original state block port]
  (if (remote? port)
    (park-go-block state block #(impl/take! port (a/fn-handler %)))
    (original state block port)))

(defn- put-parking [original state block port value]
  (if (remote? port)
    (park-go-block state block #(impl/put! port value (a/fn-handler %)))
    (original state block port value)))

(defn- restart-in-go-block
  "Calls start with the bindings of the parked go block of state, and callback with its result."
  [state callback start]
  (let [thread-frame (Var/getThreadBindingFrame)
        resume (try
                 (Var/resetThreadBindingFrame (ioc/aget-object state ioc/BINDINGS-IDX))
                 (when-let [box (start)]
                   (ioc/aset-object state ioc/BINDINGS-IDX (Var/getThreadBindingFrame))
                   #(callback @box))
                 (catch Throwable e #(throw-in-go-block state e))
                 (finally (Var/resetThreadBindingFrame thread-frame)))]
    (when resume (resume))))

(defn- start-parking-alts [state callback clauses options]
  (let [restart #(start-parking-alts state callback clauses options)
        on-error #(if (instance? UntakenOfferException %)
                    (restart-in-go-block state callback restart)
                    (throw-in-go-block state %))]
    (first (start-alts (vary-meta callback assoc ::adapter/on-error on-error) clauses options))))

(defn- select-parking [original state block clauses & options]
  (if (any-remote? clauses)
    (let [{:as option-map} options]
      (park-go-block state block #(start-parking-alts state % clauses option-map)))
    (apply original state block clauses options)))

(defn- start-callback-alts
  "Like do-alts, but starts again if an unbuffered put has ended the clauses without a taker."
  [callback clauses options]
  (let [on-error (fn [error]
                   (try
                     (when-not (instance? UntakenOfferException error)
                       (throw error))
                     (when-let [box (start-callback-alts callback clauses options)]
                       (callback @box))
                     (catch Throwable e (UncaughtErrors/reportError e))))]
    (first (start-alts (with-meta #(callback %) (assoc (meta callback) ::adapter/on-error on-error))
                       clauses
                       options))))

(defn- select-with-callback
  "Passes on the calls of adapter/start-alts, and those of direct-linked callers that wait."
  [original callback clauses options]
  (if (and (not (::adapter/gated? (meta clauses)))
           (any-remote? clauses)
           (not (find-error-handler callback)))
    (start-callback-alts callback clauses options)
    (original callback clauses options)))

(defonce ^:private installation
  (delay
    (alter-var-root #'a/<!! (fn [original] #(take-blocking original %)))
    (alter-var-root #'a/>!! (fn [original] #(put-blocking original %1 %2)))
    (alter-var-root #'a/alts!! #(partial select-blocking %))
    (alter-var-root #'a/do-alts (fn [original] #(select-with-callback original %1 %2 %3)))
    (alter-var-root #'ioc/take! (fn [original] #(take-parking original %1 %2 %3)))
    (alter-var-root #'ioc/put! (fn [original] #(put-parking original %1 %2 %3 %4)))
    (alter-var-root #'a/ioc-alts! #(partial select-parking %))))

@installation
