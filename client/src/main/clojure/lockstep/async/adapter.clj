(ns ^:no-doc lockstep.async.adapter
  "Makes a RemoteChannel a core.async port."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.buffers]
            [clojure.core.async.impl.channels :as channels]
            [clojure.core.async.impl.dispatch :as dispatch]
            [clojure.core.async.impl.protocols :as impl])
  (:import [clojure.core.async.impl.buffers DroppingBuffer FixedBuffer PromiseBuffer SlidingBuffer]
           [clojure.core.async.impl.channels ManyToManyChannel]
           [java.util.concurrent.locks Lock]
           [lockstep.client.channel ChannelPort ChannelPort$Completed PortCallback RemoteChannel RemoteTopic]
           [lockstep.client.runtime LocalTransaction UncaughtErrors]
           [lockstep.protocol ChannelBuffer ChannelBuffer$Kind]))

(set! *warn-on-reflection* true)

(defn- wrap-callback
  "Returns a PortCallback that runs callback where core.async would: a go block resumes on the
  dispatch pool, and a callback marked :on-caller? runs on the completing thread. An error goes to
  the ::on-error in the metadata of callback, or else to the uncaught exception handler."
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

(defn- refuse-alts-clause
  "Throws if handler is a clause of core.async's own alts!, which cannot hold its other clauses back
  while a shard answers. They are deactivated first. Returns true if one of them has already won."
  [channel ^Lock handler]
  (when-not (zero? (long (impl/lock-id handler)))
    (.lock handler)
    (when (try (and (impl/active? handler) (impl/commit handler))
               (finally (.unlock handler)))
      (throw (IllegalStateException.
              (str channel " is a clause of do-alts, or of an alts! that was direct-linked before"
                   " lockstep.async loaded; use alts!, alts!!, alt! or alt!! in a namespace that"
                   " requires lockstep.async, or pipe the channel to a local one"))))
    true))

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
    (when-not (refuse-alts-clause channel handler)
      (if (impl/blockable? handler)
        (ChannelPort/take channel (wrap-callback (impl/commit handler)))
        (box-result (ChannelPort/poll channel)))))

  impl/WritePort
  (put! [channel value handler]
    (when-not (refuse-alts-clause channel handler)
      (LocalTransaction/checkClusterAccess channel)
      (box-result (if (impl/blockable? handler)
                    (start-put channel value handler)
                    (ChannelPort/offer channel value)))))

  impl/Channel
  (close! [channel] (.close channel))
  (closed? [channel] (.isClosed channel)))

(defn- refuse-topic [topic]
  (throw (IllegalArgumentException.
          (str topic " is no core.async channel; put with lsa/put!, and take from lsa/subscribe"))))

(extend-type RemoteTopic
  impl/ReadPort
  (take! [topic _handler] (refuse-topic topic))

  impl/WritePort
  (put! [topic _value _handler] (refuse-topic topic))

  impl/Channel
  (close! [topic] (refuse-topic topic))
  (closed? [topic] (refuse-topic topic)))

(def promise-buffer (ChannelBuffer. ChannelBuffer$Kind/PROMISE 1))

(defn local-promise-channel? [port]
  (and (instance? ManyToManyChannel port) (instance? PromiseBuffer (.buf ^ManyToManyChannel port))))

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
