(ns lockstep.benchmark.features.libraries
  "The cost of common libraries in a shipped function."
  (:require [clojure.spec.alpha :as s]
            [lockstep.benchmark.features.apis :as apis :refer [get-count]]
            [lockstep.benchmark.features.objects :as objects]
            [lockstep.core :as ls])
  (:import (java.time LocalDate)
           (java.time.format DateTimeFormatter)))

(set! *warn-on-reflection* true)

(s/def ::count nat-int?)
(s/def ::event (s/keys :req-un [::count]))
(def ^:private ^DateTimeFormatter day-formatter (DateTimeFormatter/ofPattern "yyyy-MM-dd"))

(defn- add-with-libraries [value amount]
  (let [event {:count (get-count value)
               :day (.format day-formatter (LocalDate/ofEpochDay (get-count value)))}]
    (assert (s/valid? ::event event))
    (tap> event)
    (update value "count" + amount)))

(defn prepare-library-swap
  "Each swap checks a spec, formats a date and taps a value."
  [{:keys [api] :as fixture}]
  (let [swap (if (= apis/blocking api) swap! ls/swap-async!)]
    (objects/prepare-swap (assoc-in fixture [:api :add] #(swap %1 add-with-libraries %2)) 100)))
