(ns ^:no-doc lockstep.async.callers
  "Resumes a caller that waits in core.async, with a value or an exception."
  (:require [clojure.core.async.impl.ioc-macros :as ioc]
            [clojure.core.async.impl.protocols :as impl])
  (:import [clojure.lang IDeref]
           [java.lang.reflect Field]
           [java.util.concurrent CountDownLatch]
           [java.util.concurrent.atomic AtomicReferenceArray]))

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

(defn- create-promise-thrower
  "Returns a function of an error that makes deref of the promise throw it, or nil."
  [pending]
  (let [latch (get-captured-value pending "d")
        value-field (find-field pending "v")]
    (when (and value-field (instance? CountDownLatch latch))
      (fn [error]
        (.set value-field pending (reify IDeref (deref [_] (throw error))))
        (.countDown ^CountDownLatch latch)))))

(defn find-error-handler
  "Returns a function that throws an error in the caller that waits for callback, or nil if
  callback is not that of a waiting operation of core.async.

  Code that was direct-linked before lockstep.async.waiting loaded calls the unwrapped operations,
  whose callbacks accept no error. They have captured a go block's state or a promise."
  [callback]
  (when (and callback
             (re-find #"^clojure\.(core\.async[$.]|lang\.AFunction\$)" (.getName (class callback))))
    (let [state (get-captured-value callback "state")]
      (if (instance? AtomicReferenceArray state)
        #(throw-in-go-block state %)
        (or (create-promise-thrower (get-captured-value callback "p"))
            ;; The wrappers of with-meta and do-alts.
            (some #(find-error-handler (get-captured-value callback %)) ["this$0" "fret"]))))))
