(ns lockstep.benchmark.dispatch-worker
  "Runs the example application, and records each step for the audit."
  (:require [dispatch.async :as async]
            [dispatch.core :as dispatch]
            [dispatch.steps :as steps]
            [lockstep.async :as lsa]
            [lockstep.benchmark.dispatch-producer :as producer]
            [lockstep.core :as ls])
  (:import (java.util.concurrent CompletableFuture)
           (java.util.function BiConsumer)
           (lockstep.benchmark.dispatch AttemptLog DispatchSettings DispatchWorkload)
           (lockstep.benchmark.measurement RunClock)))

(set! *warn-on-reflection* true)

(def ^:private defective-task-id 1)

(defn- plant-defect
  "Returns `dispatch!` with `defect` in its handling of one task."
  [dispatch! defect]
  (fn [tasks task parcel-value]
    (if (= defective-task-id (:id task))
      (case (str defect)
        "LOSS" (do (lsa/ack! tasks task) nil)
        "DUPLICATE" (let [charge (dispatch/calculate-charge parcel-value task)]
                      (ls/dosync (dispatch/apply-task! task charge))
                      (dispatch! tasks task parcel-value)))
      (dispatch! tasks task parcel-value))))

(defn- create-publishing-dispatch
  "Returns `dispatch/dispatch!` with a put on a topic, whose only subscription is stopped."
  [client channel-name event-key]
  (let [events (doto (DispatchWorkload/openEventTopic client channel-name)
                 (lsa/subscribe DispatchWorkload/EVENT_SUBSCRIPTION))]
    (fn [tasks task parcel-value]
      (let [charge (dispatch/calculate-charge parcel-value task)]
        (case (str event-key)
          "CAPTURED" (ls/dosync
                      (lsa/ack! tasks task)
                      (lsa/put! events {:task (:id task) :parcel (:parcel task) :charge charge} {:key (:parcel task)})
                      (dispatch/apply-task! task charge))
          "COMPUTED" (ls/dosync
                      (lsa/ack! tasks task)
                      (let [driver (dispatch/apply-task! task charge)]
                        (lsa/put! events {:task (:id task) :parcel (:parcel task) :charge charge}
                                  {:key (:id @(:parcel task))})
                        driver)))))))

(defn- select-dispatch-function [client channel-name ^DispatchSettings settings]
  (cond-> (case (str (.mode settings))
            "TRANSACTION" (if-let [event-key (.eventKey (.mix settings))]
                            (create-publishing-dispatch client channel-name event-key)
                            dispatch/dispatch!)
            "STEPS" steps/dispatch!)
    (.plantedDefect settings) (plant-defect (.plantedDefect settings))))

(defn- sleep-and-record [^AttemptLog log attempt ^long millis]
  (when (pos? millis)
    (Thread/sleep millis)
    (.recordSleepEnd log attempt (RunClock/readEpochMicros))))

(defn- record-read
  "Returns `parcel-value`."
  [^AttemptLog log attempt parcel-value]
  (.recordReadEnd log attempt (RunClock/readEpochMicros))
  parcel-value)

(defn- record-acknowledgement [^AttemptLog log attempt task driver]
  (.recordAcknowledgement log attempt (RunClock/readEpochMicros)
                          (:version driver 0) (= (:parcel task) (:parcel driver)))
  (when (:counted? task)
    (.recordCounterSwapSent log attempt)))

(defn- record-count [^AttemptLog log attempt task]
  (when (:counted? task)
    (.recordCounterSwapAcknowledged log attempt (RunClock/readEpochMicros))))

(defn- record-failure [^AttemptLog log attempt failure]
  (when (some #(= :lockstep/unavailable (:type (ex-data %))) [failure (ex-cause failure)])
    (.recordRefusal log attempt)))

(defn- create-blocking-handler [client channel-name tasks counter ^DispatchSettings settings ^AttemptLog log]
  (let [dispatch! (select-dispatch-function client channel-name settings)]
    (fn [task]
      (let [attempt (.recordStart log (:id task) (RunClock/readEpochMicros))
            _ (sleep-and-record log attempt (.handlerMillis settings))
            driver (try (dispatch! tasks task (record-read log attempt @(:parcel task)))
                        (catch Exception failure
                          (record-failure log attempt failure)
                          (throw failure)))]
        (record-acknowledgement log attempt task driver)
        (dispatch/count-task! counter task)
        (record-count log attempt task)))))

(defn- create-async-handler [tasks counter ^AttemptLog log]
  (fn [task]
    (let [attempt (.recordStart log (:id task) (RunClock/readEpochMicros))]
      (-> ^CompletableFuture (async/compose (ls/deref-async (:parcel task))
                                            #(async/dispatch! tasks task (record-read log attempt %)))
          (.whenComplete (reify BiConsumer
                           (accept [_ _ failure]
                             (when failure
                               (record-failure log attempt failure)))))
          (async/compose (fn [driver]
                           (record-acknowledgement log attempt task driver)
                           (async/count-task! counter task)))
          (async/compose (fn [_]
                           (CompletableFuture/completedFuture (record-count log attempt task))))))))

(def ^:private virtual-thread-factory
  "Nil before JDK 24, where a virtual thread that waits for a monitor blocks its carrier."
  (when (>= (.feature (Runtime/version)) 24)
    (eval '(.factory (Thread/ofVirtual)))))

(defn start-consumer
  "Dispatches the tasks on `channel-name` until the returned consumer is closed."
  [client prefix channel-name ^DispatchSettings settings log]
  (let [tasks (lsa/chan client channel-name (long (.bufferSize settings)))
        counter (producer/get-counter client prefix)]
    (lsa/consume tasks
                 (if (= "ASYNC" (str (.mode settings)))
                   (create-async-handler tasks counter log)
                   (create-blocking-handler client channel-name tasks counter settings log))
                 {:concurrency (.concurrency settings)
                  :thread-factory virtual-thread-factory})))
