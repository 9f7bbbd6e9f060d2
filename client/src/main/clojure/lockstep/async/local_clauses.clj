(ns ^:no-doc lockstep.async.local-clauses
  "Lets the local clauses of an alts! be suspended while a Lockstep take holds its lock. See PollGate."
  (:require [clojure.core.async.impl.dispatch :as dispatch]
            [clojure.core.async.impl.protocols :as impl])
  (:import [java.util.concurrent CompletableFuture]
           [java.util.concurrent.locks Lock]
           [lockstep.client.channel PollGate RemoteChannel]
           [lockstep.client.runtime UncaughtErrors]))

(set! *warn-on-reflection* true)

(defn- can-suspend?
  "Returns true on the timer thread, and on starting-thread, which may hold the mutex of a timeout.
  Any other thread waits for the poll, since its offer! or poll! must see the clause."
  [starting-thread]
  (let [thread (Thread/currentThread)]
    (or (identical? thread starting-thread)
        (= "clojure.core.async.timers/timeout-daemon" (.getName thread)))))

(deftype GatedHandler [^PollGate gate ^Lock handler ^CompletableFuture poll-end starting-thread suspended? callback]
  Lock
  (lock [_]
    (if (and (not @suspended?)
             (.enterLocalClause gate (boolean (can-suspend? @starting-thread)) #(.complete poll-end true)))
      (.lock handler)
      (vreset! suspended? true)))
  (unlock [_]
    (when-not @suspended?
      (.unlock handler)
      (.exitLocalClause gate)))

  impl/Handler
  (active? [_] (and (not @suspended?) (impl/active? handler)))
  (blockable? [_] (impl/blockable? handler))
  (lock-id [_] (impl/lock-id handler))
  (commit [_] (vreset! callback (impl/commit handler))))

(defn- start-with-gate
  "Calls start with a new GatedHandler, and returns that handler and the result."
  [gate handler start]
  (let [starting-thread (volatile! (Thread/currentThread))
        gated (GatedHandler. gate handler (CompletableFuture.) starting-thread (volatile! false) (volatile! nil))]
    (try [gated (start gated)]
         (finally (vreset! starting-thread nil)))))

(defn- restart-after-suspension
  "Calls start again when the poll that suspends gated has ended, and passes on an immediate result."
  [^GatedHandler gated start]
  (.thenRun ^CompletableFuture (.poll-end gated)
            (fn []
              (try
                (when (impl/active? (.handler gated))
                  (let [[^GatedHandler successor box] (start-with-gate (.gate gated) (.handler gated) start)]
                    (if-let [callback (and box @(.callback successor))]
                      (dispatch/run (with-meta #(callback @box) (meta callback)))
                      (restart-after-suspension successor start))))
                (catch Throwable e (UncaughtErrors/reportError e))))))

(defn- start-clause
  "Calls start with a handler until it was not suspended in that call, so that :default and
  :priority see a ready clause."
  [gate handler start]
  (let [[^GatedHandler gated box] (start-with-gate gate handler start)]
    (if @(.suspended? gated)
      (do (.join ^CompletableFuture (.poll-end gated))
          (recur gate handler start))
      (do (restart-after-suspension gated start)
          box))))

(deftype GatedPort [gate port]
  impl/ReadPort
  (take! [_ handler] (start-clause gate handler #(impl/take! port %)))

  impl/WritePort
  (put! [_ value handler] (start-clause gate handler #(impl/put! port value %))))

(defn wrap-clause
  "Returns clause, with its port behind gate if that is a local one."
  [gate clause]
  (let [wrap-port #(if (instance? RemoteChannel %) % (GatedPort. gate %))]
    (if (vector? clause)
      (update clause 0 wrap-port)
      (wrap-port clause))))

(defn unwrap-result
  "Returns the result of an alts! with the port that the caller passed."
  [[value port]]
  [value (if (instance? GatedPort port) (.port ^GatedPort port) port)])
