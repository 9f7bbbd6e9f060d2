(ns ^:no-doc lockstep.async.adapter
  "Makes a RemoteChannel a core.async port."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.buffers]
            [clojure.core.async.impl.channels :as channels]
            [clojure.core.async.impl.dispatch :as dispatch]
            [clojure.core.async.impl.protocols :as impl])
  (:import [clojure.core.async.impl.buffers DroppingBuffer FixedBuffer PromiseBuffer SlidingBuffer]
           [java.util.concurrent.locks Lock]
           [lockstep.client.channel ChannelPort ChannelPort$Completed PortCallback PortHandler RemoteChannel]
           [lockstep.client.runtime LocalTransaction UncaughtErrors]
           [lockstep.protocol ChannelBuffer ChannelBuffer$Kind]))

(set! *warn-on-reflection* true)

(defn- wrap-callback
  "Returns a PortCallback that runs callback where core.async would: a go block resumes on the
  dispatch pool, and a callback marked :on-caller? runs on the completing thread. An error goes to
  the function under ::on-error in its metadata, or else to the uncaught exception handler."
  ^PortCallback [callback]
  (let [metadata (meta callback)]
    (reify PortCallback
      (handleResult [_ result]
        (dispatch/run (with-meta #(callback result) metadata)))
      (handleError [_ error]
        (if-let [on-error (::on-error metadata)]
          (dispatch/run (with-meta #(on-error error) metadata))
          (UncaughtErrors/reportError error))))))

(defn- box-result [^ChannelPort$Completed completed]
  (when completed
    (channels/box (.result completed))))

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

(defn- start-clause
  "Calls start with the PortHandler for the clause handler of an alts! on channel."
  [channel handler start]
  (let [selected? (volatile! false)]
    (.set parked-clause nil)
    (or (try
          (LocalTransaction/checkClusterAccess channel)
          (box-result (start (reify PortHandler
                               (getLock [_] handler)
                               (getCallId [_] (long (impl/lock-id handler)))
                               (isActive [_] (boolean (impl/active? handler)))
                               (commit [_]
                                 (vreset! selected? true)
                                 (wrap-callback (impl/commit handler))))))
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
  (try
    [(a/do-alts callback clauses options) (.get parked-clause)]
    (catch Throwable e
      (if-let [handler (.get parked-clause)]
        [(abort-alts handler e) handler]
        (throw e)))
    (finally (.set parked-clause nil))))

(def ^:private ignoring-handler
  "The handler of a put! without a callback."
  @#'a/fhnop)

(defn- start-put [channel value handler]
  (if (identical? handler ignoring-handler)
    (ChannelPort/put channel value nil false)
    (let [callback (impl/commit handler)]
      (ChannelPort/put channel value (wrap-callback callback) (contains? (meta callback) ::on-error)))))

(extend-type RemoteChannel
  impl/ReadPort
  (take! [channel handler]
    (if (alts-clause? handler)
      (start-clause channel handler #(ChannelPort/selectTake channel %))
      (box-result (if (impl/blockable? handler)
                    (ChannelPort/take channel (wrap-callback (impl/commit handler)))
                    (ChannelPort/poll channel)))))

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
