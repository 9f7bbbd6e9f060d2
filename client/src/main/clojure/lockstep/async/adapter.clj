(ns ^:no-doc lockstep.async.adapter
  "Makes a RemoteChannel a core.async port. The only user of core.async's impl namespaces."
  (:require [clojure.core.async.impl.buffers]
            [clojure.core.async.impl.channels :as channels]
            [clojure.core.async.impl.dispatch :as dispatch]
            [clojure.core.async.impl.protocols :as impl])
  (:import [clojure.core.async.impl.buffers DroppingBuffer FixedBuffer PromiseBuffer SlidingBuffer]
           [java.util.function Consumer]
           [lockstep.client.channel ChannelPort ChannelPort$Completed PortHandler RemoteChannel]
           [lockstep.client.runtime LocalTransaction]
           [lockstep.protocol ChannelBuffer ChannelBuffer$Kind]))

(set! *warn-on-reflection* true)

(defn- wrap-callback
  "Returns a Consumer that runs callback where core.async would: a go block resumes on the dispatch
  pool, and a callback marked :on-caller? runs on the completing thread."
  ^Consumer [callback]
  (reify Consumer
    (accept [_ result]
      (dispatch/run (with-meta #(callback result) (meta callback))))))

(defn- wrap-handler ^PortHandler [handler]
  (reify PortHandler
    (getLock [_] handler)
    (getCallId [_] (long (impl/lock-id handler)))
    (isActive [_] (boolean (impl/active? handler)))
    (commit [_] (wrap-callback (impl/commit handler)))))

(defn- box-result [^ChannelPort$Completed completed]
  (when completed
    (channels/box (.result completed))))

(defn- alts-clause? [handler]
  (not (zero? (long (impl/lock-id handler)))))

(extend-type RemoteChannel
  impl/ReadPort
  (take! [channel handler]
    (LocalTransaction/checkClusterAccess channel)
    (box-result
     (cond
       (alts-clause? handler) (ChannelPort/selectTake channel (wrap-handler handler))
       (impl/blockable? handler) (ChannelPort/take channel (wrap-callback (impl/commit handler)))
       :else (ChannelPort/poll channel))))

  impl/WritePort
  (put! [channel value handler]
    (LocalTransaction/checkClusterAccess channel)
    (box-result
     (cond
       (alts-clause? handler) (ChannelPort/selectPut channel value (wrap-handler handler))
       (impl/blockable? handler) (ChannelPort/put channel value (wrap-callback (impl/commit handler)))
       :else (ChannelPort/offer channel value))))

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
