(ns ^:no-doc lockstep.async.adapter
  "Makes a RemoteChannel a core.async port."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.buffers]
            [clojure.core.async.impl.channels :as channels]
            [clojure.core.async.impl.dispatch :as dispatch]
            [clojure.core.async.impl.protocols :as impl]
            [lockstep.async.callers :as callers]
            [lockstep.async.local-clauses :as local-clauses])
  (:import [clojure.core.async.impl.buffers DroppingBuffer FixedBuffer PromiseBuffer SlidingBuffer]
           [java.util.concurrent.locks Lock]
           [lockstep.client.channel CallerContext ChannelPort ChannelPort$Completed Delivery HeldDeliveries
            PollGate PortCallback PortHandler RemoteChannel]
           [lockstep.client.runtime LocalTransaction UncaughtErrors]
           [lockstep.protocol ChannelBuffer ChannelBuffer$Kind]))

(set! *warn-on-reflection* true)

(defn- unwrap-delivery [result]
  (if (instance? Delivery result) (.getValue ^Delivery result) result))

(defn- wrap-callback
  "Returns a PortCallback that runs callback where core.async would: a go block resumes on the
  dispatch pool, and a callback marked :on-caller? runs on the completing thread. An error goes to
  on-error, or else to a waiting caller, or else to the uncaught exception handler."
  ^PortCallback [callback {::keys [on-error go-state earlier-deliveries]}]
  (let [metadata (meta callback)]
    (reify PortCallback
      (handleResult [_ result]
        (let [resume #(callback (unwrap-delivery result))]
          (dispatch/run
           (with-meta (if (CallerContext/needsConveyance result)
                        #(callers/call-as-taker result earlier-deliveries
                                                (or go-state (callers/find-go-state callback)) resume)
                        resume)
             metadata))))
      (handleError [_ error]
        (if-let [on-error (or on-error (callers/find-error-handler callback))]
          (dispatch/run (with-meta #(on-error error) metadata))
          (UncaughtErrors/reportError error))))))

(defn- wrap-single-callback
  "Wraps the callback of a take or a put, with the ::on-error and ::go-state in its metadata."
  ^PortCallback [callback]
  (wrap-callback callback (assoc (meta callback) ::earlier-deliveries @CallerContext/TAKEN_DELIVERIES)))

(defn- box-result [^ChannelPort$Completed completed]
  (when completed
    (channels/box (unwrap-delivery (.result completed)))))

(defn- alts-clause? [handler]
  (not (zero? (long (impl/lock-id handler)))))

(defn withdraw-clauses!
  "Deactivates all clauses of the alts! that handler belongs to. Returns false if one has won."
  [^Lock handler]
  (.lock handler)
  (try
    (boolean (and (impl/active? handler) (impl/commit handler)))
    (finally (.unlock handler))))

(defn- abort-alts
  "Throws error from the alts! of handler. If a clause has won, the call must return its result."
  [handler error]
  (if (withdraw-clauses! handler)
    (throw error)
    (UncaughtErrors/reportError error)))

(def ^:private ^ThreadLocal parked-clause
  "The handler of the last Lockstep clause that this thread's current alts! has left waiting."
  (ThreadLocal.))

(def ^:private ^ThreadLocal alts-metadata
  "The metadata of the callback of this thread's current alts!, which core.async 1.6 drops."
  (ThreadLocal.))

(def ^:private ^ThreadLocal unordered-call?
  "True while this thread starts an alts! that has neither :priority nor :default."
  (ThreadLocal.))

(def ^:private ^ThreadLocal poll-gate
  "The PollGate of this thread's current alts!."
  (ThreadLocal.))

(defn- box-selection
  "Like box-result, for a clause of handler that has won at once."
  [^ChannelPort$Completed completed handler metadata]
  (when (and (CallerContext/needsConveyance (some-> completed .result))
             (or (::go-state metadata) (callers/find-go-state handler)))
    (callers/bind-in-running-go-block! (.result completed)))
  (box-result completed))

(defn- start-clause
  "Calls start with the PortHandler for the clause handler of an alts! on channel."
  [channel handler start]
  (let [selected? (volatile! false)
        metadata (.get alts-metadata)
        gate (or (.get poll-gate) (PollGate.))]
    (.set parked-clause nil)
    (or (try
          (LocalTransaction/checkClusterAccess channel)
          (-> (start (reify PortHandler
                       (getLock [_] handler)
                       (getGate [_] gate)
                       (canRestartCall [_] (contains? metadata ::on-error))
                       (getCallId [_] (long (impl/lock-id handler)))
                       (isOrderSignificant [_] (not (.get unordered-call?)))
                       (isActive [_] (boolean (impl/active? handler)))
                       (runWhenWaiting [_ parking]
                         (if metadata
                           (.run parking)
                           (callers/run-when-waiting handler parking #(withdraw-clauses! handler))))
                       (commit [_]
                         (vreset! selected? true)
                         (wrap-callback (impl/commit handler) metadata))))
              (box-selection handler metadata))
          (catch Throwable e
            (if @selected?
              (throw e)
              (abort-alts handler e))))
        (.set parked-clause handler))))

(defn start-alts
  "Like do-alts, but leaves no Lockstep clause active if any port throws. Returns its result and,
  for withdraw-clauses!, the handler of a waiting Lockstep clause."
  [callback clauses options]
  (.set parked-clause nil)
  (.set alts-metadata (meta callback))
  (.set unordered-call? (not (or (:priority options) (contains? options :default))))
  (try
    (let [gate (doto (PollGate.) (->> (.set poll-gate)))
          box (a/do-alts (with-meta #(callback (local-clauses/unwrap-result %)) (meta callback))
                         (with-meta (mapv #(local-clauses/wrap-clause gate %) clauses) {::gated? true})
                         options)]
      [(some-> box deref local-clauses/unwrap-result channels/box) (.get parked-clause)])
    (catch Throwable e
      (if-let [handler (.get parked-clause)]
        [(abort-alts handler e) handler]
        (throw e)))
    (finally
      (.set parked-clause nil)
      (.set alts-metadata nil)
      (.set poll-gate nil)
      (.set unordered-call? nil))))

(def ^:private ignoring-handler
  "The handler of a put! without a callback."
  @#'a/fhnop)

(defn- start-take
  "A <!! that was direct-linked waits here, where an interrupt withdraws its take."
  [channel callback]
  (if (and (not (::on-error (meta callback))) (callers/find-awaited-promise callback))
    (ChannelPort$Completed. (ChannelPort/takeBlocking channel))
    (let [go-state (or (::go-state (meta callback)) (callers/find-go-state callback))]
      (ChannelPort/take channel (cond->> (wrap-single-callback callback)
                                  (nil? go-state) (HeldDeliveries/recordRequester channel))))))

(defn- poll-value [channel]
  (let [completed (ChannelPort/poll channel)]
    (when (CallerContext/needsConveyance (some-> completed .result))
      (callers/bind-in-running-go-block! (.result completed)))
    completed))

(defn- start-put [channel value handler]
  (if (identical? handler ignoring-handler)
    (ChannelPort/put channel value nil false)
    (let [callback (impl/commit handler)]
      (ChannelPort/put channel value (wrap-single-callback callback)
                       (contains? (meta callback) ::on-error)))))

(extend-type RemoteChannel
  impl/ReadPort
  (take! [channel handler]
    (if (alts-clause? handler)
      (start-clause channel handler #(ChannelPort/selectTake channel %))
      (box-result (if (impl/blockable? handler)
                    (start-take channel (impl/commit handler))
                    (poll-value channel)))))

  impl/WritePort
  (put! [channel value handler]
    (if (alts-clause? handler)
      (start-clause channel handler #(ChannelPort/selectPut channel value %))
      (do (LocalTransaction/checkClusterAccess channel)
          (box-result (if (impl/blockable? handler)
                        (start-put channel value handler)
                        (ChannelPort/offer channel value))))))

  impl/Channel
  (close! [channel] (.close channel))
  (closed? [channel] (.isClosed channel)))

(def promise-buffer (ChannelBuffer. ChannelBuffer$Kind/PROMISE 1))

(defn convert-buffer
  "Returns the ChannelBuffer for nil, a size, or one of core.async's buffers."
  ^ChannelBuffer [buffer]
  (condp instance? (or buffer 0)
    Number (if (zero? (or buffer 0))
             (ChannelBuffer. ChannelBuffer$Kind/UNBUFFERED 0)
             (ChannelBuffer. ChannelBuffer$Kind/FIXED (int buffer)))
    FixedBuffer (ChannelBuffer. ChannelBuffer$Kind/FIXED (.n ^FixedBuffer buffer))
    DroppingBuffer (ChannelBuffer. ChannelBuffer$Kind/DROPPING (.n ^DroppingBuffer buffer))
    SlidingBuffer (ChannelBuffer. ChannelBuffer$Kind/SLIDING (.n ^SlidingBuffer buffer))
    PromiseBuffer promise-buffer
    (throw (IllegalArgumentException.
            (str "buffer must be nil, a size, or a fixed, dropping or sliding buffer, not "
                 (.getName (class buffer)))))))
