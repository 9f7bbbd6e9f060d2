(ns ^:no-doc lockstep.async.topics
  "Converts the options of topics and subscriptions."
  (:require [lockstep.core.arguments :refer [check-argument]])
  (:import [java.time Duration Instant]
           [lockstep.client.channel StartPosition TopicOptions]))

(set! *warn-on-reflection* true)

(defn- check-option-keys [options expected-keys]
  (check-argument (or (nil? options) (map? options)) "a map of options" options)
  (doseq [option (keys options)]
    (check-argument (some #{option} expected-keys) (str "one of the options " expected-keys) option)))

(defn convert-options ^TopicOptions [options]
  (check-option-keys options [:partitions :retention-ms :max-bytes])
  (let [get-integer (fn [option]
                      (check-argument (int? (options option)) (str "an integer as " option) (options option))
                      (long (options option)))]
    (cond-> TopicOptions/DEFAULTS
      (some? (:partitions options)) (.withPartitionCount (get-integer :partitions))
      (some? (:retention-ms options)) (.withRetention (Duration/ofMillis (get-integer :retention-ms)))
      (some? (:max-bytes options)) (.withMaxBytes (get-integer :max-bytes)))))

(defn convert-position ^StartPosition [position]
  (check-argument (or (#{:earliest :latest} position) (inst? position))
                  ":earliest, :latest or an instant as the position"
                  position)
  (case position
    :earliest StartPosition/EARLIEST
    :latest StartPosition/LATEST
    (StartPosition/of (if (instance? Instant position) position (Instant/ofEpochMilli (inst-ms position))))))

(defn convert-start ^StartPosition [options]
  (check-option-keys options [:from])
  (convert-position (if (some? (:from options)) (:from options) :earliest)))
