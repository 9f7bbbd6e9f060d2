(ns lockstep.benchmark.features.work-queue
  "Delays, ordering keys, dead letters, fencing and statistics, in the form of
  `lockstep.benchmark.features.channels`."
  (:require [clojure.core.async :as a]
            [lockstep.async :as lsa]
            [lockstep.benchmark.features.apis :refer [blocking then]]
            [lockstep.benchmark.features.channels :as channels]
            [lockstep.benchmark.features.fixture :as fixture :refer [check-equal]]
            [lockstep.core :as ls])
  (:import (java.io Closeable)
           (lockstep.client.channel RemoteChannel)
           (lockstep.handle PutOptions)))

(set! *warn-on-reflection* true)

(def ^:private day-ms 86400000)

(defn- put-async! [^RemoteChannel channel value options]
  (.putAsync channel value (PutOptions/fromMap options)))

(defn- create-filled-channel!
  "Returns a channel with `value-count` values, whose options `get-options` derives from an index."
  [fixture value-count get-options]
  (let [[channel] (channels/create-channels! fixture "queue" 1 (+ value-count (:in-flight fixture)))]
    (fixture/run-bulk! value-count #(put-async! channel [::backlog] (get-options %)))
    channel))

(defn- prepare-round-trip
  "Puts with the options that `get-options` derives from the id of a message, then takes."
  [{:keys [api] :as fixture} channel get-options]
  (let [{:keys [create-message record-take]} (channels/create-ledger! fixture 0)
        put (if (= blocking api) lsa/put! put-async!)]
    (fn [_]
      (let [message (create-message)]
        (-> (put channel message (get-options (:id message)))
            (then (fn [_] ((:take-and-ack api) channel)))
            (then record-take))))))

(defn prepare-delayed-put
  "Each value is delayed by 1 ms, beside `full-count` values that are due in a day."
  [fixture full-count]
  (let [value-count (fixture/scale-count fixture full-count 0)
        channel (create-filled-channel! fixture value-count #(hash-map :delay-ms (+ day-ms %)))]
    (fixture/add-audit! fixture #(check-equal "delayed values" value-count (:delayed (lsa/get-stats channel))))
    (prepare-round-trip fixture channel (constantly {:delay-ms 1}))))

(defn prepare-keyed-put
  "The values have 64 keys, beside `full-count` further keys whose values await a retry."
  [fixture full-count]
  (let [key-count (fixture/scale-count fixture full-count 0)
        ^RemoteChannel channel (create-filled-channel! fixture key-count #(hash-map :key (str %)))]
    (fixture/run-bulk! key-count
                       (fn [_]
                         (then (.takeAsync channel)
                               #(.nackAsync ^lockstep.client.channel.Delivery %
                                            (PutOptions/convertDelay day-ms)))))
    (fixture/add-audit! fixture #(check-equal "delayed values" key-count (:delayed (lsa/get-stats channel))))
    (prepare-round-trip fixture channel #(hash-map :key (mod % 64)))))

(defn prepare-dead-letter
  "An operation ends when a value has failed once, and its dead letter has been handled."
  [{:keys [in-flight] :as fixture}]
  (let [[channel dead-letters] (channels/create-channels! fixture "failing" 2 in-flight)
        {:keys [send receive]} (channels/create-handoff! fixture)
        consumers [(lsa/consume channel
                                #(throw (ex-info "the task fails" {:id (:id %)}))
                                {:concurrency 16 :max-attempts 1 :dead-letter dead-letters
                                 :on-failure (constantly nil)})
                   (lsa/consume dead-letters
                                #(receive (ex-data (:error (lsa/get-failure dead-letters %))))
                                {:concurrency 16})]]
    (fixture/add-cleanup! fixture #(doseq [^Closeable consumer consumers] (.close consumer)))
    (fn [_] (send channel))))

(defn- hold-value! [fixture]
  (let [channel (create-filled-channel! fixture 1 (constantly nil))]
    [channel (a/<!! channel)]))

(defn prepare-held-check [fixture]
  (let [[channel value] (hold-value! fixture)]
    (fn [_] (check-equal "held?" true (lsa/held? channel value)))))

(defn prepare-fenced-transaction [fixture]
  (let [[channel value] (hold-value! fixture)
        objects (fixture/create-objects! fixture 1)
        [counter] (:handles objects)]
    (fn [_]
      (fixture/record-increment! objects 0)
      (ls/dosync (when (lsa/held? channel value)
                   (swap! counter update "count" inc))))))

(defn prepare-statistics [fixture]
  (let [value-count (fixture/scale-count fixture 1000000 1)
        channel (create-filled-channel! fixture value-count #(hash-map :key (quot % 2)))]
    (fn [_] (check-equal "buffered values" value-count (:buffered (lsa/get-stats channel))))))
