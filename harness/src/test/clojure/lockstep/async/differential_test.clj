(ns lockstep.async.differential-test
  "Runs seeded channel programs on plain core.async and on a cluster, and compares the results."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *cluster* await-value create-name run-with-cluster]]
            [lockstep.testing :as testing])
  (:import [java.util Random]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(def ^:private channel-count 4)
(def ^:private step-count 60)

(defn- select-element [^Random random elements]
  (nth elements (.nextInt random (count elements))))

(defn- generate-step
  "Each step uses index as its value, so that every value is distinct. A put clause needs a buffer."
  [^Random random buffers index]
  (let [select-channel #(.nextInt random (int channel-count))
        clauses (mapv #(if (or (.nextBoolean random) (= :none (first (buffers %)))) % [% index])
                      (distinct (repeatedly 3 select-channel)))]
    (if (zero? (.nextInt random 30))
      [:close (select-channel)]
      (select-element random [[:put (select-channel) index]
                              [:offer (select-channel) index]
                              [:take (select-channel)]
                              [:poll (select-channel)]
                              [:alts clauses]]))))

(defn- generate-program [seed]
  (let [random (Random. (hash seed))
        buffers (vec (repeatedly channel-count
                                 #(vector (select-element random [:none :fixed :fixed :dropping :sliding :promise])
                                          (inc (.nextInt random 3)))))]
    {:buffers buffers
     :steps (mapv #(generate-step random buffers %) (range step-count))}))

(defn- create-buffer [kind size]
  (case kind
    :none nil
    :fixed size
    :dropping (a/dropping-buffer size)
    :sliding (a/sliding-buffer size)))

(defn- open-local [[kind size]]
  (if (= :promise kind)
    (a/promise-chan)
    (a/chan (create-buffer kind size))))

(defn- open-remote [[kind size]]
  (if (= :promise kind)
    (lsa/promise-chan *client* (create-name))
    (lsa/auto-ack (lsa/chan *client* (create-name) (create-buffer kind size)))))

(defn- run-step
  "Returns a promise of the step's result."
  [channels [operation target value]]
  (let [result (promise)
        finish #(deliver result %)]
    (case operation
      :put (a/put! (channels target) value finish)
      :take (a/take! (channels target) finish)
      :offer (finish (a/offer! (channels target) value))
      :poll (finish (a/poll! (channels target)))
      :close (finish (a/close! (channels target)))
      :alts (let [clauses (map #(if (vector? %) (update % 0 channels) (channels %)) target)
                  [selected port] (a/alts!! clauses :priority true :default :none)]
              (finish [selected (.indexOf ^java.util.List channels port)])))
    result))

(defn- run-program
  "Returns the results of all steps and the remaining values. The first channel is always local."
  [open-channel {:keys [buffers steps]}]
  (let [channels (into [(open-local (first buffers))] (map open-channel) (rest buffers))
        results (mapv #(run-step channels %) steps)]
    (run! a/close! channels)
    {:remaining (mapv (fn [channel [kind]]
                        (into []
                              (comp (take-while some?) (take (if (= :promise kind) 2 step-count)))
                              (repeatedly #(a/poll! channel))))
                      channels buffers)
     :results (mapv #(vector %1 (await-value %2)) steps results)}))

(defn- check-seeds [seeds]
  (doseq [seed seeds
          :let [program (generate-program seed)]]
    (is (= (run-program open-local program) (run-program open-remote program))
        (str "seed " seed ", buffers " (:buffers program)))))

(defn- check-seeds-in-parallel [seed-ranges]
  (run! deref (mapv #(future (check-seeds %)) seed-ranges)))

(deftest programs-give-the-results-of-core-async
  (check-seeds-in-parallel (partition 25 (range (Long/getLong "lockstep.differential.seeds" 200)))))

(deftest programs-give-the-same-results-while-servers-are-killed
  (let [faults (future
                 (doseq [node-id [0 1 2]]
                   (testing/kill-server! *cluster* node-id)
                   (Thread/sleep 500)
                   (testing/restart-server! *cluster* node-id)
                   (testing/await-healthy *cluster*)))]
    (check-seeds-in-parallel
     (for [offset (range 8)]
       (take-while (fn [_] (not (realized? faults))) (iterate #(+ % 8) (+ 1000000 offset)))))
    @faults))
