(ns ^:no-doc lockstep.async.inspection
  "Converts the options and the results of lockstep.async/peek-values."
  (:require [lockstep.core.arguments :refer [check-argument]])
  (:import [java.util.function Function]
           [lockstep.client.channel PeekedValue RemoteChannel]
           [lockstep.protocol ValueListing ValueState]))

(set! *warn-on-reflection* true)

(def ^:private states
  {:held ValueState/HELD :buffered ValueState/BUFFERED :delayed ValueState/DELAYED})

(defn- convert-value [^PeekedValue peeked]
  (let [details {:age-ms (.toMillis (.getAge peeked))
                 :attempts (long (.getAttemptCount peeked))
                 :holder (.getHolder peeked)}]
    (try
      (merge {:value (.getValue peeked) :key (.getKey peeked)} details)
      (catch Exception error (assoc details :error error))
      (catch LinkageError error (assoc details :error error)))))

(defn peek-values [^RemoteChannel channel {:keys [state limit] :as options}]
  (doseq [option (keys options)]
    (check-argument (#{:state :limit} option) "no option other than :state and :limit" option))
  (check-argument (or (nil? state) (states state)) ":held, :buffered or :delayed as :state" state)
  (check-argument (or (nil? limit) (and (pos-int? limit) (<= limit ValueListing/MAX_COUNT)))
                  "a :limit from 1 to 1,000" limit)
  (.peekValues channel
               (states (or state :buffered))
               (int (or limit 20))
               (reify Function (apply [_ values] (mapv convert-value values)))))
