(ns lockstep.benchmark.features.lifecycle
  "Scans, TTLs and the replacement of validators, in the form of `lockstep.benchmark.features.objects`."
  (:require [lockstep.benchmark.features.apis :refer [get-count]]
            [lockstep.benchmark.features.fixture :as fixture :refer [check-equal]]
            [lockstep.core :as ls])
  (:import (java.time Duration)
           (java.util.concurrent.atomic AtomicLong)
           (lockstep.handle ReferenceHandle)))

(set! *warn-on-reflection* true)

(def ^:private expiry-timeout-ms 60000)

(defn- count-objects [{:keys [client prefix]}]
  (reduce (fn [object-count _] (inc object-count)) 0 (ls/scan client prefix)))

(defn- create-atoms!
  "Creates `full-count` atoms, times the scale, and returns their number."
  [fixture full-count]
  (count (:handles (fixture/create-objects! fixture (fixture/scale-count fixture full-count 1)))))

(defn prepare-scan [fixture full-count]
  (let [atom-count (create-atoms! fixture full-count)]
    (fn [_] (check-equal "the number of scanned atoms" atom-count (count-objects fixture)))))

(defn prepare-validator-replacement [{:keys [client prefix] :as fixture} full-count]
  (let [atom-count (create-atoms! fixture full-count)]
    (fn [_]
      (check-equal "the number of replaced validators" atom-count
                   (:replaced-count (ls/set-validators! client prefix #(nat-int? (get-count %))))))))

(defn prepare-ttl-renewal [fixture]
  (let [{:keys [handles]} (fixture/create-objects! fixture (:in-flight fixture))]
    (fn [caller] (.setTtlAsync ^ReferenceHandle (handles caller) (Duration/ofDays 1)))))

(defn prepare-create-and-expire
  "Creates atoms with a TTL of 100 ms. The audit waits until all have expired."
  [{:keys [client prefix] :as fixture}]
  (let [last-index (AtomicLong.)]
    (fixture/add-audit!
     fixture
     #(let [deadline-ms (+ (System/currentTimeMillis) (long expiry-timeout-ms))]
        (while (and (pos? (count-objects fixture)) (< (System/currentTimeMillis) deadline-ms))
          (Thread/sleep 50))
        (check-equal "the number of remaining atoms" 0 (count-objects fixture))))
    (fn [_] (ls/atom-async client (str prefix (.incrementAndGet last-index)) 0 :ttl-ms 100))))
