(ns lockstep.async
  "Channels that live in a Lockstep cluster and work with clojure.core.async.

  A value that is taken stays in the cluster until it is acknowledged with ack!. If the client
  fails first, another taker gets it. consume and auto-ack acknowledge by themselves."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.protocols :as impl]
            [lockstep.async.adapter :as adapter]
            [lockstep.async.handler-results :as handler-results]
            [lockstep.async.inspection :as inspection]
            [lockstep.async.topics :as topics]
            [lockstep.async.waiting]
            [lockstep.core.arguments :refer [check-argument check-client-and-name convert-ttl]]
            [lockstep.core.printing])
  (:import [clojure.lang Var]
           [java.time Duration]
           [java.util.function Consumer Function]
           [lockstep.client LockstepClient]
           [lockstep.client.channel ChannelConsumer ConsumerOptions Delivery DeliveryHandler
            FailureListener RemoteChannel RemoteTopic]
           [lockstep.client.consumer HandlerRun]
           [lockstep.handle ChannelHandle PutOptions Store]
           [lockstep.protocol ChannelStatistics ObjectName]))

(set! *warn-on-reflection* true)

(defn- check-channel [channel]
  (check-argument (instance? ChannelHandle channel) "a channel from lsa/chan" channel))

(defn- check-remote-channel [channel]
  (check-argument (instance? RemoteChannel channel) "a channel from lsa/chan or lsa/subscribe" channel))

(defn- check-topic-and-name [topic name]
  (check-argument (instance? RemoteTopic topic) "a topic from lsa/topic" topic)
  (check-argument (string? name) "a string as the subscription's name" name))

(defn- open-remote-channel
  "LockstepClient/openChannel calls this, so that code that calls chan does not reach it and can ship."
  [^LockstepClient client name buffer xform ex-handler ttl]
  (let [channel-buffer (if (= 'promise buffer) adapter/promise-buffer (some-> buffer adapter/convert-buffer))
        handle (cond-> (.getChannel (.getChannels client) (ObjectName/of name))
                 xform (.withTransducer xform ex-handler))]
    (.openHandle (.getChannels client) handle channel-buffer ttl)))

(defn- open-channel
  "arguments are any of buffer, xform and ex-handler, followed by options."
  [^Store client name arguments]
  (check-client-and-name client name)
  (let [[[buffer xform ex-handler & excess] [& {:keys [ttl-ms] :as options}]]
        (split-with #(not (or (keyword? %) (map? %))) arguments)]
    (check-argument (nil? excess) "an option after ex-handler" (first excess))
    (doseq [option (keys options)]
      (check-argument (= :ttl-ms option) "no option other than :ttl-ms" option))
    (when xform
      (check-argument (and buffer (not= 0 buffer)) "a buffer for a channel with a transducer" buffer))
    (.openChannel client name buffer xform ex-handler (convert-ttl ttl-ms))))

(defn chan
  "Returns the channel called name, creating it unless it exists. buffer is a size, 0 for an
  unbuffered channel, or a fixed, dropping or sliding buffer. Throws IllegalArgumentException if the
  channel exists with another kind of buffer, or another size of a dropping or sliding one. Without
  buffer, or with nil, it accepts any existing channel, and creates an unbuffered one. Inside
  ls/dosync it creates nothing, and a put on an absent channel throws :lockstep/not-found.

  The transducer xform runs in this process, on the puts made through the returned handle. It must
  be composed of map, filter, remove, keep, mapcat, cat and replace. The outputs of a put are stored
  together; if one is invalid, or they exceed 4 MiB, the put throws and has no effect.
  ex-handler is as in clojure.core.async/chan.

  The option :ttl-ms, after any of the arguments, is the time after which a new channel is deleted;
  see lockstep.core/set-ttl!.

  Puts and takes wait without a timeout, across failovers. offer!, poll! and close! block for one
  round trip, and throw after the client's timeout."
  {:arglists '([client name buffer? xform? ex-handler? & {:keys [ttl-ms]}])}
  [client name & arguments]
  (open-channel client name arguments))

(defn promise-chan
  "Returns the promise channel called name, creating it unless it exists. Every take gets the first
  value that was put, and needs no acknowledgement. The other arguments are those of chan."
  {:arglists '([client name xform? ex-handler? & {:keys [ttl-ms]}])}
  [client name & arguments]
  (open-channel client name (cons 'promise arguments)))

(defn get-chan
  "Returns a handle to the channel called name, with no I/O. Unlike chan, it creates nothing. While
  the channel is absent it behaves as a closed one. Not available inside ls/dosync, where chan
  creates nothing either."
  ^RemoteChannel [^LockstepClient client ^String name]
  (check-client-and-name client name)
  (.getChannel (.getChannels client) name))

(defn set-buffer!
  "Changes the size of the buffer of channel to the positive size, for all clients, and drops no
  value. Waiting puts enter in their order as far as there is room. An unbuffered channel gets a
  fixed buffer. Throws :lockstep/function-rejected for a promise channel or a subscription, and for
  a dropping or sliding buffer that has more than size values. Not available inside ls/dosync.
  Returns nil."
  [^RemoteChannel channel size]
  (check-remote-channel channel)
  (check-argument (and (pos-int? size) (<= size Integer/MAX_VALUE)) "a size from 1 to 2,147,483,647" size)
  (.setBufferSize channel (int size)))

(defn take-batch!
  "Blocks until channel has a value, as <!! does, and returns a vector of it and the values that are
  ready behind it: at most max-count, which is from 1 to 4,096. That takes one or two round trips.
  Each value needs its own ack!. Returns nil once the channel is closed and has no value left.

  With the option :timeout-ms, it returns an empty vector if no value has arrived by then."
  [^RemoteChannel channel max-count & {:keys [timeout-ms] :as options}]
  (check-remote-channel channel)
  (check-argument (and (pos-int? max-count) (<= max-count RemoteChannel/MAX_BATCH_SIZE))
                  "a max-count from 1 to 4,096" max-count)
  (check-argument (every? #{:timeout-ms} (keys options)) "no option other than :timeout-ms" options)
  (check-argument (or (nil? timeout-ms) (pos-int? timeout-ms)) "a positive integer as :timeout-ms" timeout-ms)
  (some->> (.takeBatch channel (int max-count) (Duration/ofMillis (or timeout-ms Long/MAX_VALUE)))
           (mapv #(.toPortValue ^Delivery %))))

(defn ack!
  "Finishes the delivery that value identifies. Inside ls/dosync it is part of the transaction.
  Returns nil.

  value is the very object that was taken, or a Delivery from deliveries. On the thread of a consume
  handler it can also be equal to that handler's value, until that is settled. Anything else, such
  as a copy or a keyword from a plain take, throws :lockstep/function-rejected. A delivery that is
  no longer held throws :lockstep/delivery-revoked."
  [^ChannelHandle channel value]
  (check-channel channel)
  (.acknowledge channel value))

(defn ack-async!
  "Like ack!, but returns a CompletableFuture at once. Not available inside ls/dosync."
  [^RemoteChannel channel value]
  (check-remote-channel channel)
  (.acknowledgeAsync channel value))

(defn nack!
  "Gives back the delivery that ack! would finish, and raises its delivery count. The value returns
  to its position in the channel. Not available inside ls/dosync. In a handler's last attempt of
  :max-attempts, the value goes to :dead-letter.

  With the option :delay-ms, no taker gets the value for at least that long, while later values are
  delivered. The cluster keeps the delay, so it outlasts this client. The limit is 365 days."
  [^RemoteChannel channel value & {:keys [delay-ms] :as options}]
  (check-remote-channel channel)
  (check-argument (every? #{:delay-ms} (keys options)) "no option other than :delay-ms" options)
  (if (nil? delay-ms)
    (.reject channel value)
    (.reject channel value (PutOptions/convertDelay delay-ms))))

(defn put!
  "Inside ls/dosync, puts value when the transaction commits. Elsewhere it puts at once, blocking
  while the buffer is full. Returns true, or false if the channel is closed. Unlike >!!, it throws
  :lockstep/limit-exceeded if a server that is short of disk or heap refuses the put.

  channel can be a topic. Such a put never waits for room, and cannot have a delay.

  Options:
    :delay-ms  the value joins the end of the queue after at least that long (at most 365 days)
    :key       values with an equal key are held one at a time, by all takers together, in the
               order in which they joined the queue. A key is a string, keyword, symbol, integer,
               boolean, character, enum constant, UUID or handle, or a collection of those"
  ([^ChannelHandle channel value]
   (check-channel channel)
   (.putInTransaction channel value))
  ([^ChannelHandle channel value & {:as options}]
   (check-channel channel)
   (check-argument (or (nil? options) (map? options)) "a map of options" options)
   (.putInTransaction channel value (PutOptions/fromMap options))))

(defn held?
  "Returns whether this client still holds the delivery that ack! would finish. It asks the shard.
  Inside ls/dosync, true also means that no other taker gets the value before the commit, so the
  transaction's effects are fenced."
  [^ChannelHandle channel value]
  (check-channel channel)
  (.isHeld channel value))

(defn get-failure
  "Returns why consume gave up on the held dead letter value, or nil for any other value: a map of
  :error (the last exception), :attempts, :channel (the name of the channel that it came from) and,
  if it was put with one, :key."
  [^RemoteChannel channel value]
  (check-remote-channel channel)
  (when-let [failure (.getFailure (.getDelivery channel value))]
    (cond-> {:error (.error failure)
             :attempts (long (.attemptCount failure))
             :channel (.channelName failure)}
      (some? (.key failure)) (assoc :key (.key failure)))))

(defn delivery-count
  "Returns how many times the held value has been delivered, starting at 1."
  [^RemoteChannel channel value]
  (check-remote-channel channel)
  (long (.getDeliveryCount (.getDelivery channel value))))

(defn- convert-statistics [^ChannelStatistics statistics]
  {:buffered (long (.bufferedCount statistics))
   :delayed (long (.delayedCount statistics))
   :held (long (.heldCount statistics))
   :takers (long (.takerCount statistics))
   :oldest-age-ms (.oldestAgeMillis statistics)})

(defn get-stats
  "Asks the shard for the backlog of channel. Not available inside ls/dosync. Returns a map of:
    :buffered       values that wait for a taker, or for an earlier value of their :key
    :delayed        values that were put or given back with a delay
    :held           values that were taken and are not acknowledged yet
    :takers         clients that wait on a take or hold a value
    :oldest-age-ms  the time since the oldest buffered value joined the queue, or 0"
  [^RemoteChannel channel]
  (check-remote-channel channel)
  (.readStatistics channel (reify Function (apply [_ statistics] (convert-statistics statistics)))))

(defn peek-values
  "Returns a vector of the oldest values of channel or a subscription, and changes nothing. Not
  available inside ls/dosync. Each is a map of:
    :value     a copy, which ack! does not accept. If this process cannot decode it, the map has
               the exception as :error, in place of :value and :key
    :key       the ordering key, or nil
    :age-ms    the time since the value joined the queue, or was put with a delay
    :attempts  its deliveries so far, including a present one
    :holder    the :name of the client that holds it, or else that client's address, or nil

  Options:
    :state  :held, :buffered (the default) or :delayed, as in get-stats
    :limit  from 1 to 1,000 (default 20). Large values end the listing after 1 MiB per partition"
  [channel & {:as options}]
  (check-remote-channel channel)
  (inspection/peek-values channel options))

(defn delete!
  "Removes channel with all its values. It then behaves as a closed channel until it is created again."
  [^RemoteChannel channel]
  (check-remote-channel channel)
  (.delete channel))

(defn auto-ack
  "Returns a port for the same channel that acknowledges each value as it is taken, for pipe, mult,
  into and the like. A crash can lose a value that was taken this way."
  [^RemoteChannel channel]
  (check-remote-channel channel)
  (.withAutoAck channel))

(defn deliveries
  "Returns a port for the same channel whose takes yield a Delivery, and whose consume handler gets
  one. deref gives its value. ack!, nack! and held? accept it on any thread and inside ls/dosync,
  also for a value without an identity of its own, such as a keyword or a boolean. A stored copy of
  the port yields plain values."
  [^RemoteChannel channel]
  (check-remote-channel channel)
  (.withDeliveries channel))

(defn- wrap-handler
  "Returns a DeliveryHandler that calls f on the Delivery, with the caller's dynamic bindings."
  ^DeliveryHandler [f]
  (let [frame (Var/cloneThreadBindingFrame)]
    (reify DeliveryHandler
      (handle [_ delivery]
        (Var/resetThreadBindingFrame frame)
        (let [run (HandlerRun/findCurrent)]
          (Var/pushThreadBindings {HandlerRun/CONVEYED_RUN run})
          (handler-results/await-result delivery run (try (f delivery) (finally (Var/popThreadBindings)))))))))

(defn- set-dead-letter [^ConsumerOptions options channel]
  (check-argument (satisfies? impl/WritePort channel) "a channel as :dead-letter" channel)
  (if (instance? RemoteChannel channel)
    (.withDeadLetterChannel options channel)
    (.withDeadLetterHandler
     options
     (wrap-handler #(when-not (a/>!! channel @%)
                      (throw (IllegalStateException. "the dead-letter channel is closed")))))))

(defn- set-failure-listener [^ConsumerOptions options f]
  (check-argument (ifn? f) "a function as :on-failure" f)
  (.withFailureListener options (reify FailureListener
                                  (handleFailure [_ value error attempt]
                                    (f value error (long attempt))))))

(defn- set-option [^ConsumerOptions options option value]
  (case option
    :concurrency (.withConcurrency options (int value))
    :prefetch (.withPrefetch options (int value))
    :max-attempts (.withMaxAttempts options (int value))
    :dead-letter (set-dead-letter options value)
    :retry-delay-ms (.withRetryDelay options (PutOptions/convertDelay value))
    :timeout-ms (.withTimeout options (PutOptions/convertDelay value))
    :on-failure (set-failure-listener options value)
    :on-error (.withErrorListener options (reify Consumer (accept [_ error] (value error))))
    :thread-factory (.withThreadFactory options value)
    (throw (IllegalArgumentException.
            (str "unknown option " option " of consume; expected :concurrency, :prefetch,"
                 " :max-attempts, :dead-letter, :retry-delay-ms, :timeout-ms, :on-failure,"
                 " :on-error or :thread-factory")))))

(defn consume
  "Calls handler on each value of channel, on threads that may block. The value is acknowledged when
  handler returns, unless handler did so. If handler throws, the value is given back with a delay
  that doubles with each attempt, as by nack!. A handler that returns a future, a promise or a
  CompletionStage ends when that does. One that returns a channel, as of a go block, has failed.

  Returns a Closeable. Closing stops taking and waits for the running handlers, for at most the
  client's timeout, which :on-error is then told. The consumer also ends when the channel is closed
  and drained, or is deleted, which :on-error is told.

  Options:
    :concurrency     values handled at once (default 1)
    :prefetch        further values held, ready for a free handler (default 0)
    :max-attempts    attempts after which a failing value goes to :dead-letter, which it requires
                     (default unlimited, or 5 with :dead-letter)
    :dead-letter     a channel; the move to a channel of the same client is atomic. While it is
                     full, such values stay in channel, and the others are handled. get-failure
                     tells why a value is there
    :timeout-ms      a handler that runs longer has failed: its value is given back, and its ack!
                     is refused. It is not interrupted (default unlimited)
    :on-failure      called with the value, the exception and the attempt number of each failure
    :retry-delay-ms  the first delay (default 100); it grows to 30 s
    :on-error        called with each exception of handler or of the consumer itself (default: the
                     uncaught exception handler)
    :thread-factory  a ThreadFactory for the handlers, such as (.factory (Thread/ofVirtual))"
  ^ChannelConsumer [^RemoteChannel channel handler & {:as options}]
  (check-remote-channel channel)
  (check-argument (ifn? handler) "a function as the handler" handler)
  (let [given (into {} (remove (comp nil? val)) options)]
    (.consume channel
              (wrap-handler #(handler (.toPortValue ^Delivery %)))
              (reduce-kv set-option ConsumerOptions/DEFAULTS given))))

(defn topic
  "Creates the topic unless it exists, and returns it. Each subscription gets every value that put!
  puts on it. The backlog is on the servers' disks, so a slow subscriber delays no producer.

  Options, which must match those of an existing topic:
    :partitions    1 to 256 (default: the number of shards). The key of a put selects one
    :retention-ms  how long acknowledged values stay while there is room (default: a day)
    :max-bytes     deletes the oldest values above this size, even if a subscription needs them. Its
                   takes then throw :lockstep/lagged until seek!"
  ^RemoteTopic [^LockstepClient client name & {:as options}]
  (check-client-and-name client name)
  (.openTopic (.getChannels client) name (topics/convert-options options)))

(defn subscribe
  "Creates the durable subscription name of topic unless it exists, and returns it as a channel that
  accepts no puts. Its takers share its values. Those with an equal key are held one at a time, in
  the order of their commits.

  The option :from is :earliest (the default), :latest or an instant. An existing subscription keeps
  its position."
  ^RemoteChannel [^RemoteTopic topic name & {:as options}]
  (check-topic-and-name topic name)
  (.subscribe topic name (topics/convert-start options)))

(defn seek!
  "Continues subscription from position: :earliest, :latest, or an instant, which selects the values
  that were put from then on. Revokes the deliveries that are held. Returns nil."
  [^RemoteChannel subscription position]
  (check-remote-channel subscription)
  (.seek subscription (topics/convert-position position)))

(defn unsubscribe!
  "Removes the subscription name of topic, so that topic keeps no values for it. Its takes then
  return nil, as on a deleted channel. Returns nil."
  [^RemoteTopic topic name]
  (check-topic-and-name topic name)
  (.unsubscribe topic name))
