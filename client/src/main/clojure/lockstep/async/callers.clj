(ns ^:no-doc lockstep.async.callers
  "Resumes a caller that waits in core.async, with a value or an exception."
  (:require [clojure.core.async.impl.ioc-macros :as ioc]
            [clojure.core.async.impl.protocols :as impl]
            [lockstep.async.handler-results :as handler-results])
  (:import [clojure.lang IDeref Var]
           [java.lang.reflect Field]
           [java.util.concurrent CompletableFuture CountDownLatch Executor TimeUnit]
           [java.util.concurrent.atomic AtomicReferenceArray]
           [java.util.concurrent.locks Lock]
           [java.util.function BooleanSupplier]
           [lockstep.client.channel CallerContext TakenDeliveries WithdrawingLatch]))

(set! *warn-on-reflection* true)

(defn resume-go-block [state block value]
  (ioc/aset-all! state ioc/VALUE-IDX value ioc/STATE-IDX block)
  (ioc/run-state-machine-wrapped state))

(defn throw-in-go-block
  "Continues the parked go block as its state machine does after an exception."
  [state error]
  (if-let [catch-block (first (ioc/aget-object state ioc/EXCEPTION-FRAMES))]
    (resume-go-block state catch-block error)
    (do (handler-results/record-go-error! state error)
        (impl/close! (ioc/aget-object state ioc/USER-START-IDX))
        (throw error))))

(defn- find-field ^Field [object field-name]
  (some (fn [^Field field]
          (when (= field-name (.getName field))
            (doto field (.setAccessible true))))
        (some-> object class .getDeclaredFields)))

(defn- get-captured-value [closure local-name]
  (some-> (find-field closure local-name) (.get closure)))

(defn- find-captured-value
  "Returns the local called local-name that satisfies predicate, if callback is that of a waiting
  operation of core.async.

  Code that was direct-linked before lockstep.async.waiting loaded calls the unwrapped operations,
  whose callbacks accept no error. They have captured a go block's state or a promise."
  [callback local-name predicate]
  (when (and callback
             (re-find #"^clojure\.(core\.async[$.]|lang\.AFunction\$)" (.getName (class callback))))
    (let [value (get-captured-value callback local-name)]
      (if (predicate value)
        value
        ;; The wrappers of with-meta and do-alts, and the handler of a clause.
        (some #(find-captured-value (get-captured-value callback %) local-name predicate)
              ["this$0" "fret" "cb"])))))

(defn find-awaited-promise
  "Returns the promise on which the thread that made callback, or a clause's handler, will block."
  [callback]
  (find-captured-value callback "p" #(and (find-field % "v")
                                          (instance? CountDownLatch (get-captured-value % "d")))))

(defn find-go-state
  "Returns the state of the go block that callback, or a clause's handler, resumes."
  [callback]
  (find-captured-value callback "state" #(instance? AtomicReferenceArray %)))

(def ^:private ^Field previous-frame-field (find-field (Var/getThreadBindingFrame) "prev"))

(defn- extend-frame!
  "Replaces the thread's innermost binding frame with one that also has bindings, and returns that.
  A pushed frame would be popped in place of the frame of an enclosing binding form."
  [bindings]
  (let [previous (.get previous-frame-field (Var/getThreadBindingFrame))]
    (push-thread-bindings bindings)
    (.set previous-frame-field (Var/getThreadBindingFrame) previous)
    (Var/getThreadBindingFrame)))

(defn- create-taker-bindings [delivery]
  {CallerContext/TAKEN_DELIVERIES (CallerContext/prependTakenDelivery delivery)})

(defn bind-in-running-go-block!
  "Makes the go block that runs on this thread the taker of delivery. Returns its binding frame."
  [delivery]
  (extend-frame! (create-taker-bindings delivery)))

(defn call-as-taker
  "Calls f as the taker of delivery. state is that of the parked go block that f resumes, or nil.
  Without a state, f is also the taker of earlier-deliveries."
  [delivery earlier-deliveries state f]
  (if state
    (let [thread-frame (Var/getThreadBindingFrame)]
      (Var/resetThreadBindingFrame (ioc/aget-object state ioc/BINDINGS-IDX))
      (ioc/aset-object state ioc/BINDINGS-IDX (bind-in-running-go-block! delivery))
      (Var/resetThreadBindingFrame thread-frame)
      (f))
    (with-bindings {CallerContext/TAKEN_DELIVERIES (or earlier-deliveries TakenDeliveries/EMPTY)}
      (with-bindings* (create-taker-bindings delivery) f))))

(def ^:private ^Executor retry-executor
  (CompletableFuture/delayedExecutor 200 TimeUnit/MICROSECONDS (reify Executor (execute [_ task] (.run task)))))

(deftype AltsMarker [call-id frame])

(defn- mark-go-state!
  "Sets the current value and the binding frame in state to markers, once for each alts!. The state
  machine overwrites the frame when it leaves that call, and after an exception first the value."
  ^AltsMarker [state call-id]
  (let [value (ioc/aget-object state ioc/VALUE-IDX)]
    (if (and (instance? AltsMarker value) (= call-id (.call-id ^AltsMarker value)))
      value
      (let [thread-frame (Var/getThreadBindingFrame)
            marker (AltsMarker. call-id (extend-frame! {}))]
        (Var/resetThreadBindingFrame thread-frame)
        (ioc/aset-all! state ioc/VALUE-IDX marker ioc/BINDINGS-IDX (.frame marker))
        marker))))

(defn- run-when-parked [state ^AltsMarker marker ^Runnable task]
  (.execute retry-executor
            #(cond
               (identical? (.frame marker) (ioc/aget-object state ioc/BINDINGS-IDX)) (run-when-parked state marker task)
               (identical? marker (ioc/aget-object state ioc/VALUE-IDX)) (.run task))))

(defn- run-when-awaited [pending task withdraw]
  (let [latch (WithdrawingLatch/wrapLatch (get-captured-value pending "d")
                                          task
                                          (reify BooleanSupplier (getAsBoolean [_] (withdraw))))]
    (.set (find-field pending "d") pending latch)
    ;; A promise accepts a value only while this atom holds its latch.
    (reset! (get-captured-value pending "v") latch)))

(defn run-when-waiting
  "Runs task once the caller of the unwrapped alts! of handler waits, and never if that call throws.
  An interrupt of a waiting thread calls withdraw. If that returns false, the thread gets its result."
  [^Lock handler ^Runnable task withdraw]
  (let [pending (find-awaited-promise handler)
        state (find-go-state handler)]
    (if (or pending state)
      (try (.lock handler)
           (when (impl/active? handler)
             (if pending
               (run-when-awaited pending task withdraw)
               (run-when-parked state (mark-go-state! state (impl/lock-id handler)) task)))
           (finally (.unlock handler)))
      (.run task))))

(defn find-error-handler
  "Returns a function that throws an error in the caller that waits for callback, or nil if
  callback is not that of a waiting operation of core.async."
  [callback]
  (if-let [state (find-go-state callback)]
    #(throw-in-go-block state %)
    (when-let [pending (find-awaited-promise callback)]
      (fn [error]
        (.set (find-field pending "v") pending (reify IDeref (deref [_] (throw error))))
        (.countDown ^CountDownLatch (get-captured-value pending "d"))))))
