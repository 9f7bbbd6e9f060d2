(ns lockstep.benchmark.features.hot-objects
  "Ordinary programs in which all callers share one object, in the form of
  `lockstep.benchmark.features.objects`."
  (:require [clojure.core.async :as a]
            [lockstep.async :as lsa]
            [lockstep.benchmark.features.apis :as apis :refer [get-count then]]
            [lockstep.benchmark.features.fixture :as fixture :refer [check-equal record-increment!]]
            [lockstep.core :as ls])
  (:import (java.util.concurrent.atomic AtomicLong AtomicLongArray)))

(set! *warn-on-reflection* true)

(def ^:private audit-timeout-ms 30000)
(def ^:private retained-event-count 1000)

(defn- get-expected-count [objects]
  (.get ^AtomicLongArray (:counts objects) 0))

(defn- increment! [handle]
  (get-count (swap! handle update "count" inc)))

(defn- put-event! [events value]
  (lsa/put! events value))

(def ^:private transactions-by-put-location
  {:body (fn [counter events] (ls/dosync-async (lsa/put! events (increment! counter))))
   :branch (fn [counter events]
             (ls/dosync-async (let [new-count (increment! counter)]
                                (when (pos? new-count) (lsa/put! events new-count)))))
   :helper (fn [counter events] (ls/dosync-async (put-event! events (increment! counter))))})

(defn- count-buffered-values
  "Closes and drains `events`, and returns the number of distinct values that it held."
  [events]
  (a/close! events)
  (loop [values #{}]
    (if-some [value (a/<!! events)]
      (do (lsa/ack-async! events value)
          (recur (conj values value)))
      (count values))))

(defn prepare-transactional-put
  "A transaction increments a hot atom and puts the new count on a channel. `put-location` is `:body`,
  `:branch` or `:helper`."
  [{:keys [client prefix] :as fixture} put-location]
  (let [{[counter] :handles :as atoms} (fixture/create-objects! fixture 1)
        buffer-size (fixture/scale-count fixture retained-event-count 1)
        events (lsa/chan client (str prefix "events") (a/sliding-buffer buffer-size))
        transact (transactions-by-put-location put-location)]
    (fixture/add-cleanup! fixture #(lsa/delete! events))
    (fixture/add-audit! fixture #(check-equal "the number of buffered events"
                                              (min buffer-size (get-expected-count atoms))
                                              (count-buffered-values events)))
    (fn [_]
      (record-increment! atoms 0)
      (transact counter events))))

(def ^:private initial-statistics
  {"count" 0 :total-bytes 0 :max-bytes 0 :last-status nil :service "dispatch" :region :eu-west
   :version "1.4.2" :started-at 1700000000000 :tags #{:production :primary}
   :count-by-status {:ok 0 :redirected 0 :refused 0 :failed 0}})

(def ^:private statuses (vec (keys (:count-by-status initial-statistics))))

(defn- add-request [statistics status byte-count]
  (-> statistics
      (update "count" inc)
      (update :total-bytes + byte-count)
      (update :max-bytes max byte-count)
      (update-in [:count-by-status status] inc)
      (assoc :last-status status)))

(defn- watch-count!
  "Watches `atom-name` from a new client. Returns an AtomicLong with the last count that it saw."
  [fixture atom-name]
  (let [last-count (AtomicLong.)]
    (add-watch (ls/atom (:client (fixture/connect! fixture)) atom-name) ::count
               (fn [_ _ _ new-value] (.set last-count (get-count new-value))))
    last-count))

(defn- await-count
  "Returns the value of `last-count` once it is `expected`, or after the audit's timeout."
  [^AtomicLong last-count expected]
  (let [deadline-ms (+ (System/currentTimeMillis) (long audit-timeout-ms))]
    (while (and (not= expected (.get last-count)) (< (System/currentTimeMillis) deadline-ms))
      (Thread/sleep 10))
    (.get last-count)))

(defn prepare-watched-map
  "Swaps a map of 10 keys that has a validator, and that `watcher-count` other clients watch."
  [{:keys [prefix] :as fixture} watcher-count]
  (let [{[statistics] :handles :as atoms}
        (fixture/create-objects! fixture 1 :value initial-statistics :operation :create-validated)]
    (doseq [last-count (repeatedly watcher-count #(watch-count! fixture (str prefix 0)))]
      (fixture/add-audit! fixture
                          #(let [expected (get-expected-count atoms)]
                             (check-equal "a watcher's last count" expected
                                          (await-count last-count expected)))))
    (fn [caller]
      (record-increment! atoms 0)
      (ls/swap-async! statistics add-request (statuses (rem caller (count statuses))) (+ 100 caller)))))

(defn- replace-oldest-id [{:keys [ids] :as value}]
  (let [oldest-id (get-count value)]
    (assoc value
           "count" (inc oldest-id)
           :ids (-> ids (disj oldest-id) (conj (+ oldest-id (count ids)))))))

(defn prepare-large-set
  "A transaction replaces one of the 40,000 ids in a ref's set, and returns the set's size."
  [{:keys [api] :as fixture}]
  (let [id-count (fixture/scale-count fixture 40000 1)
        {[members] :handles :as refs}
        (fixture/create-objects! fixture 1
                                 :create-handle ls/ref :value {"count" 0 :ids (set (range id-count))})]
    (fn [_]
      (record-increment! refs 0)
      (then (if (= apis/blocking api)
              (ls/dosync (count (:ids (alter members replace-oldest-id))))
              (ls/dosync-async (count (:ids (alter members replace-oldest-id)))))
            #(check-equal "the number of ids" id-count %)))))
