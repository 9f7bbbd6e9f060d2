(ns ^:no-doc lockstep.async.handler-results
  "Waits for the asynchronous work that a handler of consume returns.

  The channel of a go block or a thread looks like any other, and only closes if the body throws. So
  this wraps the functions that start them. Within a handler, they record the handler's delivery and
  the body's outcome in the metadata of an atom of the channel."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.channels]
            [clojure.core.async.impl.dispatch :as dispatch]
            [clojure.core.async.impl.ioc-macros :as ioc])
  (:import [clojure.core.async.impl.buffers FixedBuffer]
           [clojure.core.async.impl.channels ManyToManyChannel]
           [java.lang.reflect Field]
           [java.util Queue]
           [java.util.concurrent AbstractExecutorService CompletableFuture CompletionStage ExecutionException
            Executor Future]
           [lockstep.client.channel CallerContext]))

(set! *warn-on-reflection* true)

(defn- get-block-metadata [channel]
  (when (instance? ManyToManyChannel channel)
    (meta (.closed ^ManyToManyChannel channel))))

(defn- register-block! [^ManyToManyChannel channel outcome]
  (reset-meta! (.closed channel) {::delivery @CallerContext/CONVEYED_DELIVERY ::outcome outcome}))

(defn- call-with-outcome [^CompletableFuture outcome f]
  (try (doto (f) (->> (.complete outcome)))
       (catch Throwable e (.completeExceptionally outcome e) (throw e))))

(defn- start-thread [original f & arguments]
  (if @CallerContext/CONVEYED_DELIVERY
    (let [outcome (CompletableFuture.)]
      (doto (apply original #(call-with-outcome outcome f) arguments) (register-block! outcome)))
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

(defn- find-thread-channel
  "Returns the channel of task, if that is the closure with which thread-call starts a thread."
  [task]
  (when (.startsWith (.getName (class task)) "clojure.core.async$thread_call$")
    (some (fn [^Field field] (when (= "c" (.getName field)) (.get (doto field (.setAccessible true)) task)))
          (.getDeclaredFields (class task)))))

(defn- peek-result [^ManyToManyChannel channel]
  (.peek ^Queue (.buf ^FixedBuffer (.buf channel))))

(defn- closing-after-exception?
  "Returns true if the caller of close! on this thread's stack is the exception handler of a go block."
  []
  (->> (.getStackTrace (Thread/currentThread))
       (map #(.getClassName ^StackTraceElement %))
       (drop-while #(not= % (.getName ManyToManyChannel)))
       (remove #(re-find #"^clojure\.core\.async\.impl\.(channels|protocols)" %))
       first
       (= "clojure.core.async.impl.ioc_macros$run_state_machine_wrapped")))

(defn- observe-direct-linked-go-block!
  "The block closes its channel before it rethrows an exception, so that exception is not available."
  [^ManyToManyChannel channel]
  (let [outcome (CompletableFuture.)]
    (register-block! channel outcome)
    (add-watch (.closed channel) ::outcome
               (fn [_ _ _ _]
                 (if (closing-after-exception?)
                   (.completeExceptionally
                    outcome
                    (IllegalStateException.
                     "the handler's direct-linked go block threw an exception, which went to the uncaught exception handler"))
                   (.complete outcome (peek-result channel)))))))

(defn- observe-direct-linked-task
  "Registers the block that task starts, unless a wrapper has. Returns the task to execute."
  ^Runnable [^Runnable task]
  (when-let [channel (find-go-channel task)]
    (when-not (get-block-metadata channel)
      (observe-direct-linked-go-block! channel)))
  (if-let [channel (find-thread-channel task)]
    (let [outcome (CompletableFuture.)]
      (register-block! channel outcome)
      #(call-with-outcome outcome (fn [] (.run task) (peek-result channel))))
    task))

(defn- get-executor
  "Wraps dispatch/executor-for. That is not defined by defn, so direct-linked code calls its Var too."
  [original workload]
  (let [^Executor executor (original workload)]
    (if @CallerContext/CONVEYED_DELIVERY
      (proxy [AbstractExecutorService] []
        (execute [task] (.execute executor (observe-direct-linked-task task))))
      executor)))

(defonce ^:private installation
  (delay
    ;; Older versions of core.async lack this Var.
    (some-> (resolve 'clojure.core.async.impl.dispatch/executor-for) (alter-var-root #(partial get-executor %)))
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
