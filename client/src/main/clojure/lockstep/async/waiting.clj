(ns ^:no-doc lockstep.async.waiting
  "Lets the waiting operations of core.async throw when they fail on a Lockstep channel.

  A port can only give core.async a value, and is not told when its caller stops waiting. So this
  wraps <!!, >!! and alts!!, and the functions behind <!, >! and alts!. Calls without a Lockstep
  channel go to the original functions."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.dispatch :as dispatch]
            [clojure.core.async.impl.ioc-macros :as ioc]
            [clojure.core.async.impl.protocols :as impl]
            [lockstep.async.adapter :as adapter]
            [lockstep.async.selection :as selection])
  (:import [clojure.lang Var]
           [java.util.concurrent Executor LinkedBlockingQueue]
           [lockstep.client.channel ChannelPort RemoteChannel]))

(set! *warn-on-reflection* true)

(defn- remote? [port]
  (instance? RemoteChannel port))

(defn- any-remote? [clauses]
  (some (comp remote? selection/get-port) clauses))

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
  "Runs an alts! on this thread, and returns what selection/start-alts passes to finish. An interrupt
  ends it once it has parked, unless a clause wins first; the thread then stays interrupted."
  [clauses options]
  (let [tasks (LinkedBlockingQueue.)
        outcome (volatile! nil)
        call (selection/start-alts clauses options (reify Executor (execute [_ task] (.add tasks task)))
                                   #(vreset! outcome %))]
    (loop [interruption nil]
      (if @outcome
        (when (and interruption (not (identical? interruption @outcome)))
          (.interrupt (Thread/currentThread)))
        (let [task (try (.take tasks) (catch InterruptedException e e))
              interrupted? (instance? InterruptedException task)
              interruption (or interruption (when interrupted? task))]
          (when-not interrupted?
            (.run ^Runnable task))
          (when (and interruption (.isParked call))
            (.select call (fn [] (.add tasks #(vreset! outcome interruption)))))
          (recur interruption))))
    @outcome))

(defn- select-remote [clauses options]
  (let [outcome (await-selection clauses options)]
    (cond
      (= ::selection/restart outcome) (recur clauses options)
      (instance? Throwable outcome) (throw outcome)
      :else outcome)))

(defn- select-blocking [original clauses & options]
  (if (any-remote? clauses)
    (do (dispatch/check-blocking-in-dispatch)
        (select-remote clauses (apply hash-map options)))
    (apply original clauses options)))

(defn- resume-go-block [state block value]
  (ioc/aset-all! state ioc/VALUE-IDX value ioc/STATE-IDX block)
  (ioc/run-state-machine-wrapped state))

(defn- throw-in-go-block
  "Continues the parked go block as its state machine does after an exception."
  [state error]
  (if-let [catch-block (first (ioc/aget-object state ioc/EXCEPTION-FRAMES))]
    (resume-go-block state catch-block error)
    (do (impl/close! (ioc/aget-object state ioc/USER-START-IDX))
        (throw error))))

(defn- park-go-block
  "Calls start with a handler that resumes the go block. start returns a box if it has a result."
  [state block start]
  (when-let [box (start (a/fn-handler (with-meta #(resume-go-block state block %)
                                        {::adapter/on-error #(throw-in-go-block state %)})))]
    (ioc/aset-all! state ioc/VALUE-IDX @box ioc/STATE-IDX block)
    :recur))

(defn- take-parking [original state block port]
  (if (remote? port)
    (park-go-block state block #(impl/take! port %))
    (original state block port)))

(defn- put-parking [original state block port value]
  (if (remote? port)
    (park-go-block state block #(impl/put! port value %))
    (original state block port value)))

(def ^:private dispatch-executor
  (reify Executor (execute [_ task] (dispatch/run task))))

(defn- start-parking-alts
  "Returns nil, which parks the go block. It holds no thread during a round trip."
  [state block clauses options]
  (selection/start-alts clauses options dispatch-executor
                        #(cond
                           (= ::selection/restart %) (start-parking-alts state block clauses options)
                           (instance? Throwable %) (throw-in-go-block state %)
                           :else (resume-go-block state block %)))
  nil)

(defn- select-parking [original state block clauses & options]
  (if (any-remote? clauses)
    (let [{:as option-map} options]
      ;; The block may resume on another thread before its state machine has saved the bindings.
      (ioc/aset-object state ioc/BINDINGS-IDX (Var/getThreadBindingFrame))
      (start-parking-alts state block clauses option-map))
    (apply original state block clauses options)))

(defonce ^:private installation
  (delay
    (alter-var-root #'a/<!! (fn [original] #(take-blocking original %)))
    (alter-var-root #'a/>!! (fn [original] #(put-blocking original %1 %2)))
    (alter-var-root #'a/alts!! #(partial select-blocking %))
    (alter-var-root #'ioc/take! (fn [original] #(take-parking original %1 %2 %3)))
    (alter-var-root #'ioc/put! (fn [original] #(put-parking original %1 %2 %3 %4)))
    (alter-var-root #'a/ioc-alts! #(partial select-parking %))))

@installation
