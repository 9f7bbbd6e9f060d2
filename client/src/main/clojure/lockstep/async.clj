(ns lockstep.async
  "Channels that live in a Lockstep cluster and work with clojure.core.async.

  A value that is taken stays in the cluster until it is acknowledged with ack!. If the client
  fails first, another taker gets it. consume and auto-ack acknowledge by themselves.

  docs/channels.md is the guide. The following are the details of core.async's own operations.

  Order
  - A client starts its operations on one channel in the order of their calls. So a put, also in a
    transaction, follows the client's earlier puts and takes. That matters for a full dropping or
    sliding buffer, in which an earlier take makes room.
  - A later operation can pass a transaction that has not returned, or an alts! that does not wait
    yet. A transaction can pass a poll! that has not returned. A transaction that captures channels of
    several clients follows the operations of only one. Any operation can pass a take whose value
    would not fit in the client's memory budget.
  - Puts beyond 7,168 or 8 MiB on one shard wait in the client, as do puts that a shortage of disk or
    heap refuses. Later operations wait for them, until a round trip has shown that they have no
    room. Then takes, poll!, get-stats, peek-values and set-buffer! pass them. offer! returns nil, or
    throws :lockstep/limit-exceeded during a shortage. delete! makes them return false. A transaction
    waits only if it puts on that channel and acknowledges none of its values.
  - After close!, the client's earlier puts stay pending, unless it fails as a taker. Those that wait
    in the client return false if another client closes the channel.
  - While a client has puts or takes under way on more than 1,024 channels, its transactions wait.
  - Waiting clients take turns of up to 32 values.

  put! and take! of core.async
  - Callbacks run in order for each channel, unless on-caller? is false.
  - put! returns false only if its handle has already seen the channel closed. Without a callback, a
    value that a closed channel drops is reported to the uncaught exception handler.
  - A take of a closed channel returns nil once no other client holds a value without itself waiting
    on a take.

  Cancellation
  - An interrupt of <!! or alts!! waits until the shard has removed the take: for one round trip, or
    during an outage until the shard returns or the client is closed. If a value is already under
    way, the call returns it, and the thread stays interrupted. An unsent take is cancelled at once.
  - A poll! without an answer by the client's timeout throws :lockstep/outcome-unknown, and so does
    an alts! whose take clause has none. If it did get a value, that value is redelivered.

  alts!
  - Without :default and :priority, the first two Lockstep clauses cost a round trip each, and the
    others wait together. With either option, the first four and each put clause cost one, and the
    other takes are checked 1,024 at a time.
  - While a take clause awaits its shard's answer, a thread that would complete a local clause waits.
  - If a clause's shard has no leader, a call with :default or :priority waits for the election. Once
    the shard is unreachable, :default throws :lockstep/unavailable, and :priority lets a later clause
    win. A call with neither option lets other clauses win at once.
  - A waiting take clause makes room for one value in a dropping or sliding buffer, but reserves no
    particular value. So it can get a later value than the one that woke it.
  - The value of a waiting put clause reaches the channel one round trip after there is room for it.
    Later puts, and a poll! that would find no value, wait for it.
  - On an unbuffered channel, a put clause throws :lockstep/function-rejected. An offer! that meets
    a waiting take clause waits until that has won, lost or failed. Other clients can see a take
    clause as waiting for 20 ms after it has lost.

  Direct linking
  - Code that was direct-linked before this namespace loaded bypasses its wrappers of core.async. In
    such code, alts!, alts!! with options, and do-alts throw IllegalStateException on a Lockstep
    channel, with no effect. Require this namespace there, or pipe the channel to a local one.
  - <!, >!, <!! and >!! then work like take! and put!: an error goes to the uncaught exception handler
    while the caller keeps waiting, and an interrupt leaves the operation pending."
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
  unbuffered channel, or a fixed, dropping or sliding buffer. Throws :lockstep/function-rejected if
  the channel exists with another kind of buffer, or another size of a dropping or sliding one.
  Unbuffered and promise channels are kinds of their own. An existing fixed buffer keeps its size.
  Without buffer, or with nil, it accepts any existing channel, and creates an unbuffered one. Inside
  ls/dosync it creates nothing, and a put on an absent channel throws :lockstep/not-found.

  An unbuffered channel accepts only plain puts and offer!. A put in alts! or ls/dosync, and the move
  of a dead letter, throw :lockstep/function-rejected there.

  The transducer xform needs a buffer. It runs in this process, on the puts made through the returned
  handle, which cannot be stored, sent or used in ls/dosync, and does not equal a plain handle. xform
  must be composed of map, filter, remove, keep, mapcat, cat and replace, or this throws
  IllegalArgumentException. Write a stateless transducer xf of your own as (mapcat #(into [] xf [%])).
  Concurrent puts run xform concurrently, and state inside its functions is not detected.

  The outputs of a put enter the buffer together once it has room for one, each with the put's delay
  and key. If one is nil or cannot be encoded, or they exceed 4 MiB together, the put throws and has
  no effect. An exception of xform goes to ex-handler, as in clojure.core.async/chan.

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
  a dropping or sliding buffer that has more than size values, including its delayed puts. Not
  available inside ls/dosync. Returns nil.

  After a fixed buffer has shrunk, puts wait until the backlog is below size. After any other buffer
  has changed, chan must omit the buffer or state the new one. To change the kind of a buffer, drain
  and delete the channel, and create it again."
  [^RemoteChannel channel size]
  (check-remote-channel channel)
  (check-argument (and (pos-int? size) (<= size Integer/MAX_VALUE)) "a size from 1 to 2,147,483,647" size)
  (.setBufferSize channel (int size)))

(defn take-batch!
  "Blocks until channel has a value, as <!! does, and returns a vector of it and the values that are
  ready behind it: at most max-count, which is from 1 to 4,096. That takes one or two round trips.
  A batch also ends where the client's memory budget is full. Each value needs its own ack!. Returns
  nil once the channel is closed and has no value left.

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
  no longer held throws :lockstep/delivery-revoked, even if this client has got the value again.
  Any client of the cluster in this process may have taken it.

  An unboxed number, an enum constant and an empty collection identify no delivery either. Once a
  handler's delivery is settled, or held? was false for it in a transaction, even held? throws for a
  value that is merely equal. The object of a handler that has succeeded counts as a copy once the
  client has handled 1,024 more values.

  Inside ls/dosync:
  - The object can be at any depth in what the transaction captures, including Vars. It stays one
    object there, so identical? tells equal values apart.
  - If a transaction captures more held values than its 2,048 keys allow, it can use only the first
    of them.
  - Capture channel too. Otherwise the acknowledgement takes another round between shards.
  - If a handler's transaction does not capture the handler's object, an equal value must have at
    most 64 KiB. Above 64 bytes the transaction must also capture channel."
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
  delivered. The cluster keeps the delay, so it outlasts this client. The limit is 365 days. Values
  whose delay has ended are delivered by their due time, and alternate with the buffered values."
  [^RemoteChannel channel value & {:keys [delay-ms] :as options}]
  (check-remote-channel channel)
  (check-argument (every? #{:delay-ms} (keys options)) "no option other than :delay-ms" options)
  (if (nil? delay-ms)
    (.reject channel value)
    (.reject channel value (PutOptions/convertDelay delay-ms))))

(defn put!
  "Inside ls/dosync, puts value when the transaction commits. Elsewhere it puts at once, blocking
  while the buffer is full. Returns true. If the channel is closed, it throws :lockstep/not-found
  inside ls/dosync, which aborts the transaction, and returns false elsewhere. Unlike >!!, it throws
  :lockstep/limit-exceeded if a server that is short of disk or heap refuses the put.

  An interrupt withdraws a waiting put, which throws :lockstep/unavailable, or
  :lockstep/outcome-unknown if the shard does not answer within 5 s.

  A transaction waits for room behind the puts that were waiting before it, for at most the client's
  timeout. Later puts then leave room for it, also while it waits for another channel, unless a taker
  would starve. If it acknowledges a value of channel, it does not wait, and can overfill the buffer.

  channel can be a topic. Such a put never waits for room, cannot have a delay, and throws
  :lockstep/not-found if the topic is deleted. Outside a transaction it waits for the transactions
  that put with its key.

  Options:
    :delay-ms  the value joins the end of the queue after at least that long (at most 365 days)
    :key       values with an equal key are held one at a time, by all takers together, in the
               order in which they joined the queue. A key is a string, keyword, symbol, integer,
               boolean, character, enum constant, UUID or handle, or a collection of those, of at
               most 512 encoded bytes. Keys are compared by =, and nil is no key. A record counts
               as the map of its entries, none of which may be nil

  A put with options waits for room like any other, and the options count toward the value's 4 MiB.
  A delay starts when the channel accepts the value. At its end the value joins the queue even if a
  fixed buffer is full. A key takes about 120 bytes of each replica's heap while it has a value.

  A closed channel ends only after its delayed and blocked values were taken. The first 1,048,576 of
  them take no room. Further ones make producers wait, or are dropped by a dropping or sliding buffer.
  Otherwise a buffer can drop such a value only as a delayed put that has joined the queue."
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
  if it was put with one, :key. It is also nil if these would take the value over 4 MiB.

  An exception that exceeds 32 KiB, cannot be encoded or holds a handle of another cluster becomes a
  RuntimeException with its class name and message. A key with such a handle is left out. :error is
  :lockstep/delivery-revoked if the last taker failed or gave the value back, and
  :lockstep/limit-exceeded if the move had to wait during a shortage of disk or heap."
  [^RemoteChannel channel value]
  (check-remote-channel channel)
  (when-let [failure (.getFailure (.getDelivery channel value))]
    (cond-> {:error (.error failure)
             :attempts (long (.attemptCount failure))
             :channel (.channelName failure)}
      (some? (.key failure)) (assoc :key (.key failure)))))

(defn delivery-count
  "Returns how many times the held value has been delivered, starting at 1. A delivery to a client
  that failed counts even if that client never received it. One that a client gave back unprocessed,
  as a closing consumer does, counts only if it was the first. Not available inside ls/dosync."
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
    :delayed        delayed puts until they are due, and values that were given back with a delay
                    until they are taken
    :held           values that were taken and are not acknowledged yet
    :takers         clients that wait on a take or hold a value
    :oldest-age-ms  the time since the oldest buffered value joined the queue, or 0. It can be too
                    high by 100 ms or 5%, and too low by 10 s for each change of leader. Time
                    without a leader does not count

  Puts that wait for room are not counted. For a subscription, the counts are the sums over its
  partitions, each at its own instant, and :takers is the highest count of any partition.

  It takes one commit, whatever the backlog, and throws :lockstep/not-found if channel is absent. It
  reflects every acknowledgement that has returned, so it waits while an unreachable shard may have
  acknowledged one of the values. `lockstep inspect` and the metrics do not wait."
  [^RemoteChannel channel]
  (check-remote-channel channel)
  (.readStatistics channel (reify Function (apply [_ statistics] (convert-statistics statistics)))))

(defn peek-values
  "Returns a vector of the oldest values of channel or a subscription, and changes nothing. Not
  available inside ls/dosync. Each is a map of:
    :value     a copy, which ack! does not accept. If this process cannot decode it, the map has
               the exception as :error, in place of :value and :key
    :key       the ordering key, or nil
    :age-ms    the time since the value joined the queue, or was put with a delay, as precise as
               :oldest-age-ms of get-stats. A subscription's values count from their put
    :attempts  its deliveries so far, including a present one
    :holder    the :name of the client that holds it, or else that client's address. It is nil
               until a client without a :name has reached a new leader

  It waits for an unreachable shard as get-stats does.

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
  the port yields plain values.

  A Delivery cannot be stored or sent. A shipped function sees it as a DeliveryHandle, and is refused
  if it names the class Delivery, or calls nack!, delivery-count or get-failure."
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
          (Var/pushThreadBindings {HandlerRun/CONVEYED_OWNER run})
          (handler-results/await-result delivery run (try (f delivery) (finally (Var/popThreadBindings)))))))))

(defn- set-dead-letter [^ConsumerOptions options channel]
  (check-argument (and (satisfies? impl/WritePort channel) (not (instance? RemoteTopic channel)))
                  "a channel as :dead-letter" channel)
  (check-argument (not (adapter/local-promise-channel? channel))
                  "a :dead-letter other than a promise channel, which keeps only its first value" channel)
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
  CompletionStage ends when that does. One that returns a channel, as of a go block, has failed,
  unless it has already called ack! or nack!.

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
    :thread-factory  a ThreadFactory for the handlers, such as (.factory (Thread/ofVirtual))

  Results of handler
  - The value of a future or a promise is awaited on the handler's thread, and is then treated as the
    handler's result. That of a CompletionStage is ignored, so chain further work with thenCompose.
  - A lazy sequence or a delay is not realized.
  - With :on-failure, the default :on-error skips the exceptions that :on-failure gets.
  - An ack! that started before :timeout-ms ended decides the attempt. The first 256 handlers that
    still run after their timeout do not count against :concurrency.

  Attempts
  - A value uses an attempt when its handler fails, when it cannot be decoded, when nack! gives it
    back, and when its worker fails while its handler runs alone.
  - A handler runs alone if its consumer has :concurrency 1 and is the only one of the process. With
    limited attempts it also does once three deliveries of its value have ended without an attempt,
    or one more for each factor of 16 in a :concurrency above 16. Its consumer then finishes its other
    handlers first, and prefetches nothing. One handler of a process runs alone at a time.
  - With limited attempts, and for every redelivery, the shard confirms the delivery before handler
    is called. That round trip counts against :concurrency.
  - A handler uses no attempt if it ends with :lockstep/unavailable, :lockstep/outcome-unknown or an
    exception that one of them caused, as after waiting for a full channel. Neither does one that a
    quota, a shortage of disk or heap, or the client's memory budget refuses. The value is delayed for
    up to 30 s. :on-error gets the first such error, and each unknown outcome.
  - :timeout-ms uses no attempt either if a read, a write or a put of handler has then been
    waiting for 100 ms, or for half of that timeout. A put! without a callback is no such wait.

  Dead letters
  - A dead letter is the value as it was put, without its ordering key. To discard dead letters, pass
    a channel with a dropping buffer. A topic, a promise channel and a handle with a transducer are
    refused.
  - A local channel, or one of another client, gets a put before the acknowledgement.
  - A value that this process cannot decode moves only to a Lockstep channel of the same cluster, and
    one that holds a handle moves to no other cluster. A value that cannot move, also because the
    target is full, closed or unavailable, stays delayed in channel, and :on-error is told.

  Prefetching
  - Other workers cannot get prefetched values. They use at most half of the client's memory budget
    for taken values. They start no handler once the client has heard of a seek! or a deletion.
  - Unless :concurrency is 1 without :prefetch, a handler's own ack! or nack! already fetches the next
    value. If no handler is free within 50 to 100 ms, that value returns to its position with its
    delivery count unchanged. It was taken all the same: its put on an unbuffered channel has
    succeeded, and a sliding buffer does not drop it.

  Closing
  - close does not wait for handlers that have timed out. After the client's timeout it returns
    normally, :on-error gets a TimeoutException, and (.getCompletion consumer) is not done yet.
  - In a handler, :on-error or :on-failure, close returns at once. In a future or a Lockstep stage that
    a handler has returned, it waits for the other handlers and then for 200 ms. In a stage on an
    executor of your own it waits for the client's timeout, so call (.stop consumer) there.
  - If such code goes on to close the client, its own value is delivered again."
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
                   takes then throw :lockstep/lagged until seek!

  Each partition gets an equal share of :max-bytes, and counts 12 bytes more for each value. When a
  partition deletes values that a subscription needs, it revokes that subscription's deliveries. A
  client can still take from other partitions until it has heard from that one.

  A transaction's put needs only the shard of its key's partition. If the key is the handle of an atom
  or a ref, and :partitions is a multiple of the shard count, that is the shard of the handle's name.
  ls/dosync predicts a key that is a captured value or a selection from one. Any other key can cost a
  second run.

  Not available inside ls/dosync, which must capture the topic. A differing option throws
  :lockstep/function-rejected."
  ^RemoteTopic [^LockstepClient client name & {:as options}]
  (check-client-and-name client name)
  (.openTopic (.getChannels client) name (topics/convert-options options)))

(defn subscribe
  "Creates the durable subscription name of topic unless it exists, and returns it as a channel that
  accepts no puts. Its takers share its values. Those with an equal key are held one at a time, in
  the order of their commits.

  The option :from is :earliest (the default), :latest or an instant. An existing subscription keeps
  its position. An instant is compared with the time at which a value reached its partition, by the
  clock of that partition's leader. A future instant acts as :latest.

  poll!, and alts! with :default or :priority, try the partitions in turn. So they take a round trip
  for each partition of an empty subscription, and wait for an unreachable shard.

  The servers keep a window of the next values in the heap: 8 MiB divided among the partitions, and
  at most 2 MiB each, or four times that while all its values are held. It is filled only while the
  subscription has takers. After 30 s without them, or during a shortage of heap, it keeps only the
  unacknowledged values before its last delivery. Each partition also keeps its newest 64 KiB there.

  Each shard loads values from disk, and those larger than a window, within an equal share of a
  quarter of max-state-size. A subscription may use what is left of that, and always one partition's
  window plus one value. Beyond that its partitions take turns as it acknowledges, and poll! gets nil.

  Subscriptions that lag share 8 to 256 MiB/s of disk reads on each leading server, besides the rate
  of their topics' puts. That rate starts at 16 MiB/s, and falls while the server is short of CPU or
  its commits are delayed. Polls and seeks do not wait for it."
  ^RemoteChannel [^RemoteTopic topic name & {:as options}]
  (check-topic-and-name topic name)
  (.subscribe topic name (topics/convert-start options)))

(defn seek!
  "Continues subscription from position: :earliest, :latest, or an instant, which selects the values
  that were put from then on. Revokes the deliveries that are held. Waiting takes and consumers
  continue from position. Returns nil."
  [^RemoteChannel subscription position]
  (check-remote-channel subscription)
  (.seek subscription (topics/convert-position position)))

(defn unsubscribe!
  "Removes the subscription name of topic, so that topic keeps no values for it. Its takes then
  return nil, as on a deleted channel. Returns nil."
  [^RemoteTopic topic name]
  (check-topic-and-name topic name)
  (.unsubscribe topic name))
