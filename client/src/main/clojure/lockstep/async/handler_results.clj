(ns ^:no-doc lockstep.async.handler-results
  "Waits for the asynchronous work that a handler of consume returns.

  The channel of a go block or a thread looks like any other, and only closes if the body throws. So
  this wraps the functions that start them. Within a handler, they record the handler's delivery and
  the body's outcome in the metadata of an atom of the channel."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.channels]
            [clojure.core.async.impl.dispatch :as dispatch]
            [clojure.core.async.impl.ioc-macros :as ioc])
  (:import [clojure.core.async.impl.channels ManyToManyChannel]
           [java.lang.reflect Field]
           [java.util.concurrent CompletableFuture CompletionStage ExecutionException Future]
           [lockstep.client.channel CallerContext]))

(set! *warn-on-reflection* true)

(defn- get-block-metadata [channel]
  (when (instance? ManyToManyChannel channel)
    (meta (.closed ^ManyToManyChannel channel))))

(defn- register-block! [^ManyToManyChannel channel outcome]
  (reset-meta! (.closed channel) {::delivery @CallerContext/CONVEYED_DELIVERY ::outcome outcome}))

(defn- start-thread [original f & arguments]
  (if @CallerContext/CONVEYED_DELIVERY
    (let [outcome (CompletableFuture.)
          run-body #(try (doto (f) (->> (.complete outcome)))
                         (catch Throwable e (.completeExceptionally outcome e) (throw e)))]
      (doto (apply original run-body arguments) (register-block! outcome)))
    (apply original f arguments)))

(defn- index-gensym-fields
  "Returns the fields of closure for locals named prefix#, in a sorted map by gensym number."
  [closure ^String prefix]
  (into (sorted-map)
        (keep (fn [^Field field]
                (when (.startsWith (.getName field) prefix)
                  (when-let [[_ number] (re-matches #"__(\d{1,18})__auto__" (subs (.getName field) (count prefix)))]
                    [(parse-long number) field]))))
        (.getDeclaredFields (class closure))))

(defn- find-go-channel
  "Returns the channel of task, if that is the closure with which the go macro starts a block. It
  captures every local in scope. The macro's own c# is read just before its captured-bindings#."
  [task]
  (some (fn [number]
          (when-let [[[_ ^Field field]] (seq (rsubseq (index-gensym-fields task "c") < number))]
            (let [channel (.get (doto field (.setAccessible true)) task)]
              (when (instance? ManyToManyChannel channel) channel))))
        (keys (index-gensym-fields task "captured_bindings"))))

(defn- register-go-block! [task]
  (when @CallerContext/CONVEYED_DELIVERY
    (some-> (find-go-channel task) (register-block! (CompletableFuture.)))))

(defn- find-go-outcome ^CompletableFuture [state]
  (::outcome (get-block-metadata (ioc/aget-object state ioc/USER-START-IDX))))

(defn record-go-error!
  "Records that the go block with state ends with error."
  [state error]
  (some-> (find-go-outcome state) (.completeExceptionally error)))

(defn- observe-go-errors!
  "Wraps the state machine of a registered block, since direct-linked code may resume it."
  [state]
  (let [machine (ioc/aget-object state ioc/FN-IDX)]
    (when (and (find-go-outcome state) (not (::observed? (meta machine))))
      (ioc/aset-object state ioc/FN-IDX
                       ^::observed? (fn [_] (try (machine state)
                                                 (catch Throwable e (record-go-error! state e) (throw e))))))))

(defonce ^:private installation
  (delay
    (alter-var-root #'a/thread-call #(partial start-thread %))
    (alter-var-root #'dispatch/run (fn [original] #(do (register-go-block! %) (original %))))
    (alter-var-root #'ioc/run-state-machine-wrapped (fn [original] #(do (observe-go-errors! %) (original %))))
    (alter-var-root #'ioc/return-chan
                    (fn [original] #(do (some-> (find-go-outcome %1) (.complete %2)) (original %1 %2))))))

@installation

(defn await-result
  "Returns the CompletionStage with which the handler of delivery ends, or nil if it has ended with
  result. Waits for any other future, and for a go block or a thread that this handler has started,
  and throws its exception. A block may be background work, so an ack! or a nack! ends that wait."
  [delivery result]
  (let [block (get-block-metadata result)
        ^Future pending (cond
                          (identical? delivery (::delivery block))
                          (CallerContext/completeOnSettlement delivery (::outcome block))

                          (instance? Future result) result)]
    (cond
      (instance? CompletionStage result) result
      pending (do (CallerContext/markAwaitingResult delivery)
                  (recur delivery (try (.get pending)
                                       (catch ExecutionException e (throw (or (ex-cause e) e)))))))))
