(ns lockstep.async.blocked-puts
  "The scenarios of BlockedPutsTest."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.protocols :as impl]
            [lockstep.async :as lsa]
            [lockstep.async.adapter :as adapter]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value create-name run-with-cluster take-value
                     wait-until]]
            [lockstep.core :as ls])
  (:import [java.io Closeable]
           [java.util.concurrent.locks Lock]
           [java.util.function LongSupplier]
           [lockstep.async ReplyGate]
           [lockstep.client.channel OfferClocks]
           [lockstep.testing TestCluster]))

(set! *warn-on-reflection* true)

(defn- call-with-paused-taker
  "Calls f while an alts! take waits on channel and cannot poll. That take then loses."
  [channel f]
  (let [[_ ^Lock handler] (adapter/start-alts (with-meta identity {}) [channel] {:priority true})]
    (.lock handler)
    (try
      (lsa/get-stats channel)
      (f)
      (finally (impl/commit handler)
               (.unlock handler)))))

(defn- set-offer-clock! [channel read-nanos]
  (OfferClocks/setClock channel (reify LongSupplier (getAsLong [_] (long (read-nanos))))))

(defn- measure-offer-ms
  "Returns for how long a put clause delays a ready clause, on a clock that each reading advances."
  [priority?]
  (let [channel-name (create-name)
        output (lsa/chan *client* channel-name)
        ready (doto (a/chan) a/close!)
        clock-ms (atom 0)]
    (set-offer-clock! output #(* 1000000 (swap! clock-ms + 10)))
    (call-with-paused-taker
     (lsa/chan *other-client* channel-name)
     ;; Without :priority the clause order is random, so a call may not reach the put.
     (fn [] (wait-until #(do (when-not (= [nil ready] (a/alts!! [[output :value] ready] :priority priority?))
                               (throw (IllegalStateException. "the put won without a taker")))
                             (pos? @clock-ms)))))
    @clock-ms))

(defn passes-paused-taker?
  "Returns whether a put clause that meets a paused taker lets a later clause win within 1.5 s."
  [priority?]
  (let [result (promise)]
    (run-with-cluster
     (fn [] (deliver result (every? #(<= % 1500) (repeatedly 8 #(measure-offer-ms priority?))))))
    @result))

(defn- acknowledge! [channel task]
  (lsa/ack! channel task))

(defn- holds-value? [channel value] (lsa/held? channel value))

(defn count-puts-before-transaction
  "Returns how many of its thread's 15 puts of 1 MB on a full channel precede that of a transaction,
  while the client holds a value. The transaction checks check-count values, and acknowledges none."
  [check-count]
  (with-open [cluster (TestCluster/start)
              ^Closeable client (ls/connect (.getServerList cluster))]
    (let [channel (doto (lsa/chan client "tasks" 1) (lsa/put! {:id 1}))
          task (take-value channel)
          padding (apply str (repeat 1000000 "x"))
          port (lsa/auto-ack channel)]
      (dotimes [_ 15] (a/put! channel padding identity))
      (case (long check-count)
        0 (ls/dosync-async (lsa/put! channel :end))
        1 (ls/dosync-async (lsa/put! channel [(lsa/held? channel task)]))
        ;; The second check makes a callback thread submit the transaction again.
        2 (ls/dosync-async (lsa/put! channel [(lsa/held? channel task) (holds-value? channel :other)])))
      ;; These round trips follow the barrier that finds the puts blocked.
      (dotimes [_ 3] (lsa/get-stats channel))
      (try (count (take-while string? (repeatedly #(take-value port))))
           (finally (lsa/delete! channel))))))

(defn- put-marker! [channel] (lsa/put! channel :end))

(defn count-puts-before-unpredicted-put
  "Returns how many of its thread's 15 puts of 1 MB on a full channel precede that of a transaction,
  which reaches its put as form-name says."
  [form-name]
  (with-open [cluster (TestCluster/start)
              ^Closeable client (ls/connect (.getServerList cluster))]
    (let [channel (lsa/chan client "tasks" 1)
          target (ls/ref client "target" channel)
          padding (apply str (repeat 1000000 "x"))
          port (lsa/auto-ack channel)]
      (dotimes [_ 15] (a/put! channel padding identity))
      (case form-name
        "helper" (ls/dosync-async (ensure target) (put-marker! channel))
        "branch" (ls/dosync-async (when @target (lsa/put! channel :end)))
        "stored handle" (ls/dosync-async (put-marker! @target)))
      ;; This transaction puts nothing, so it must not wait. It runs after the first run of the other.
      (ls/dosync (when-not (ensure target) (put-marker! channel)))
      (try (count (take-while string? (repeatedly #(take-value port))))
           (finally (lsa/delete! channel))))))

(defn requeues-behind-puts?
  "Returns whether a requeue commits after put-count puts of 1 MB by its thread on a full channel."
  [put-count]
  (with-open [cluster (TestCluster/start)
              ^Closeable client (ls/connect (.getServerList cluster))]
    (let [channel (doto (lsa/chan client "tasks" 1) (lsa/put! :tick))
          task (take-value channel)
          padding (apply str (repeat 1000000 "x"))]
      (dotimes [_ put-count] (a/put! channel padding identity))
      (try (ls/dosync (acknowledge! channel task) (lsa/put! channel task))
           (finally (lsa/delete! channel))))))

(defn get-revoked-requeue-error
  "Returns the error type of a requeue after nack!, behind 15 puts of 1 MB on a full channel."
  [put-first?]
  (with-open [cluster (TestCluster/start)
              ^Closeable client (ls/connect (.getServerList cluster))]
    (let [channel (doto (lsa/chan client "tasks" 1) (lsa/put! {:id 1}))
          task (take-value channel)
          padding (apply str (repeat 1000000 "x"))]
      (lsa/nack! channel task)
      (dotimes [_ 15] (a/put! channel padding identity))
      (try (if put-first?
             (ls/dosync (lsa/put! channel task) (acknowledge! channel task))
             (ls/dosync (lsa/ack! channel task) (lsa/put! channel task)))
           (catch Exception error (:type (ex-data error)))
           (finally (lsa/delete! channel))))))

(defn- start-do-alts [do-alts clauses]
  (let [result (a/promise-chan)]
    (future (some->> (do-alts #(a/put! result %) clauses {:priority true})
                     deref
                     (a/put! result)))
    result))

(defn- start-call
  "Returns a channel with the result of the alts! that operation names."
  [operation clauses]
  (case operation
    "alts!!" (a/thread (a/alts!! clauses :priority true))
    "alts!" (a/go (a/alts! clauses :priority true))
    "do-alts" (start-do-alts a/do-alts clauses)
    "direct-linked" (start-do-alts #(clojure.core.async$do_alts/invokeStatic %1 %2 %3) clauses)))

(defn put-loses-after-an-outage?
  "Returns whether an alts! ends by another clause, after the shard was silent for so long that its
  unbuffered put, which no taker gets, had ended all clauses."
  [[operation parked?]]
  (with-open [gate (ReplyGate.)
              cluster (.startCluster gate)
              ^Closeable client (ls/connect (.getServerList cluster))]
    (let [channel (lsa/chan client "unbuffered")
          stop (a/chan 1)
          handler (promise)
          offer (promise)
          handler-probe (reify impl/ReadPort (take! [_ clause] (deliver handler clause) nil))
          ;; The call's own take starts after its put has parked, and cannot poll during the offer.
          clauses (cond-> [handler-probe stop [channel :value]] parked? (conj channel))
          run-call (fn []
                     (let [call (start-call operation clauses)]
                       (await-value offer)
                       (wait-until #(not (impl/active? @handler)))
                       (a/>!! stop :stop)
                       (.releaseReplies gate)
                       ;; Ends a put that still waits, after the shard has answered the withdrawal.
                       (lsa/get-stats channel)
                       (lsa/delete! channel)
                       (= [:stop stop] (take-value call))))]
      (set-offer-clock! channel #(do (when-not (realized? offer)
                                       (.holdReplies gate)
                                       (deliver offer true))
                                     (System/nanoTime)))
      (if parked? (run-call) (call-with-paused-taker channel run-call)))))
