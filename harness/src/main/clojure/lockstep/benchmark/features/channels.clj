(ns lockstep.benchmark.features.channels
  "The features of channels, in the form of `lockstep.benchmark.features.objects`. An operation puts
  one value, and takes and acknowledges one."
  (:require [clojure.core.async :as a]
            [lockstep.async :as lsa]
            [lockstep.benchmark.features.apis :refer [then]]
            [lockstep.benchmark.features.fixture :as fixture :refer [check-equal]]
            [lockstep.benchmark.operations :as operations])
  (:import (java.io Closeable)
           (java.util BitSet)
           (java.util.concurrent CompletableFuture ConcurrentHashMap)
           (java.util.concurrent.atomic AtomicLong)))

(set! *warn-on-reflection* true)

(def ^:private payload (operations/create-text 90))

(defn- run-in-parallel! [f elements]
  (->> (partition-all (inc (quot (count elements) 32)) elements)
       (mapv #(future (mapv f %)))
       (into [] (mapcat deref))))

(defn create-channels! [{:keys [client prefix] :as fixture} name channel-count capacity]
  (let [channels (run-in-parallel! #(lsa/chan client (str prefix name "/" %) capacity)
                                   (range channel-count))]
    (fixture/add-cleanup! fixture #(run-in-parallel! lsa/delete! channels))
    channels))

(defn create-ledger!
  "Returns `:create-message` and `:record-take`. The audit requires that each message was taken once,
  apart from the last `backlog-count`."
  [fixture backlog-count]
  (let [next-id (AtomicLong.)
        taken-ids (BitSet.)]
    (fixture/add-audit!
     fixture
     #(let [expected (- (.get next-id) (long backlog-count))]
        (check-equal "the number of taken messages" expected (.cardinality taken-ids))
        (when (pos? backlog-count)
          (check-equal "the first id that is still buffered" expected (.length taken-ids)))))
    {:create-message (fn [] {:id (.getAndIncrement next-id) :payload payload})
     :record-take (fn [{:keys [id]}]
                    (locking taken-ids
                      (check-equal "whether a message was taken before" false (.get taken-ids (int id)))
                      (.set taken-ids (int id))))}))

(defn prepare-round-trip
  "The channel holds `backlog-count` values, of which the operations take the oldest."
  [{{:keys [put take-and-ack]} :api :as fixture} backlog-count]
  (let [[channel] (create-channels! fixture "busy" 1 (+ backlog-count (:in-flight fixture)))
        {:keys [create-message record-take]} (create-ledger! fixture backlog-count)
        ;; Ids must be in the order of the puts.
        put-next (fn [put] (locking channel (put channel (create-message))))]
    (fixture/run-bulk! backlog-count (fn [_] (put-next operations/put-async!)))
    (fn [_]
      (-> (put-next put)
          (then (fn [_] (take-and-ack channel)))
          (then record-take)))))

(defn prepare-backlog [fixture]
  (prepare-round-trip fixture (fixture/scale-count fixture 1000000 1)))

(defn prepare-idle-channels
  "The client also waits on a take from each of many channels that stay empty."
  [fixture]
  (let [idle-channels (create-channels! fixture "idle" (fixture/scale-count fixture 5000 1) 1)
        completed-take-count (AtomicLong.)]
    (doseq [channel idle-channels]
      (a/take! channel (fn [_] (.incrementAndGet completed-take-count))))
    (fixture/add-audit! fixture #(check-equal "takes from idle channels" 0 (.get completed-take-count)))
    (prepare-round-trip fixture 0)))

(defn prepare-alts
  "Puts on one of `channel-count` channels, and takes with an `alts!` on all."
  [{{:keys [put select-and-ack]} :api :as fixture} channel-count]
  (let [channels (create-channels! fixture "alts" channel-count (:in-flight fixture))
        {:keys [create-message record-take]} (create-ledger! fixture 0)]
    (fn [_]
      (-> (put (rand-nth channels) (create-message))
          (then (fn [_] (select-and-ack channels)))
          (then record-take)))))

(defn create-handoff!
  "Returns `:send`, which puts a message on a channel and completes when the message has been passed
  to `:receive`."
  [{{:keys [put]} :api :as fixture}]
  (let [{:keys [create-message record-take]} (create-ledger! fixture 0)
        pending (ConcurrentHashMap.)]
    {:send (fn [channel]
             (let [message (create-message)
                   received (CompletableFuture.)]
               (.put pending (:id message) received)
               (then (put channel message) (constantly received))))
     :receive (fn [message]
                (record-take message)
                (.complete ^CompletableFuture (.remove pending (:id message)) nil))}))

(defn prepare-consume
  "An operation ends when a consumer's handler has run."
  [{:keys [in-flight] :as fixture} & {:as options}]
  (let [[channel] (create-channels! fixture "consumed" 1 in-flight)
        {:keys [send receive]} (create-handoff! fixture)
        consumer (lsa/consume channel receive (assoc options :concurrency 16 :prefetch in-flight))]
    (fixture/add-cleanup! fixture #(.close ^Closeable consumer))
    (fn [_] (send channel))))

(defn- start-selecting-thread!
  "Passes the values of `channels` to `receive`, until the fixture's cleanup."
  [fixture channels receive]
  (let [stop (a/chan)
        finished (a/thread
                   (loop []
                     (let [[message channel] (a/alts!! (conj channels stop))]
                       (when message
                         (lsa/ack! channel message)
                         (receive message)
                         (recur)))))]
    (fixture/add-cleanup! fixture (fn [] (a/close! stop) (a/<!! finished)))))

(defn prepare-shared-alts
  "Each of `client-count` other clients waits in `alts!!` on the same `channel-count` channels. An
  operation ends when one of them has acknowledged its value."
  [{:keys [in-flight prefix] :as fixture} client-count channel-count]
  (let [channels (create-channels! fixture "shared" channel-count in-flight)
        {:keys [send receive]} (create-handoff! fixture)]
    (dotimes [_ (fixture/scale-count fixture client-count 2)]
      (let [{:keys [client]} (fixture/connect! fixture)
            own-channels (mapv #(lsa/chan client (str prefix "shared/" %) in-flight)
                               (range channel-count))]
        (start-selecting-thread! fixture own-channels receive)))
    (fn [_] (send (rand-nth channels)))))
