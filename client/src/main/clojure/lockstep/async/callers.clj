(ns ^:no-doc lockstep.async.callers
  "Resumes a caller that waits in core.async, with a value or an exception."
  (:require [clojure.core.async.impl.ioc-macros :as ioc]
            [clojure.core.async.impl.protocols :as impl])
  (:import [clojure.lang IDeref]
           [java.lang.reflect Field]
           [java.util.concurrent CountDownLatch]
           [java.util.concurrent.atomic AtomicReferenceArray]
           [java.util.function BooleanSupplier]
           [lockstep.client.channel WithdrawingLatch]))

(set! *warn-on-reflection* true)

(defn resume-go-block [state block value]
  (ioc/aset-all! state ioc/VALUE-IDX value ioc/STATE-IDX block)
  (ioc/run-state-machine-wrapped state))

(defn throw-in-go-block
  "Continues the parked go block as its state machine does after an exception."
  [state error]
  (if-let [catch-block (first (ioc/aget-object state ioc/EXCEPTION-FRAMES))]
    (resume-go-block state catch-block error)
    (do (impl/close! (ioc/aget-object state ioc/USER-START-IDX))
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

(defn withdraw-on-interrupt!
  "Makes an interrupt of the thread that awaits the promise call withdraw. If that returns false, the
  thread still gets the promise's value."
  [pending withdraw]
  (.set (find-field pending "d")
        pending
        (WithdrawingLatch/wrapLatch (get-captured-value pending "d")
                                    (reify BooleanSupplier (getAsBoolean [_] (withdraw))))))

(defn find-error-handler
  "Returns a function that throws an error in the caller that waits for callback, or nil if
  callback is not that of a waiting operation of core.async."
  [callback]
  (if-let [state (find-captured-value callback "state" #(instance? AtomicReferenceArray %))]
    #(throw-in-go-block state %)
    (when-let [pending (find-awaited-promise callback)]
      (fn [error]
        (.set (find-field pending "v") pending (reify IDeref (deref [_] (throw error))))
        (.countDown ^CountDownLatch (get-captured-value pending "d"))))))
