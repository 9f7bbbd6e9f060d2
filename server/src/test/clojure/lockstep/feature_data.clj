(ns lockstep.feature-data
  "The client of FeatureFixture: writes what format 4 added, and checks it."
  (:require [clojure.core.async :as a]
            [clojure.edn :as edn]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.sample-data :refer [check-equal]])
  (:import (java.time Duration Instant LocalDate LocalDateTime LocalTime MonthDay OffsetDateTime
                      OffsetTime Period Year YearMonth ZonedDateTime ZoneId)
           (java.util ArrayList Currency HexFormat LinkedHashMap Locale Optional TreeSet)))

(set! *warn-on-reflection* true)

(def ^:private writer-count 8)
(def ^:private initial-balance 1000000)
(def ^:private event-count 400)
(def ^:private acknowledged-event-count 150)
(def ^:private year-ms (* 365 24 3600 1000))

(defrecord Parcel [id weight])

(defn- create-values
  "Returns one value of each type that compares with =."
  []
  [nil true false 7 Long/MIN_VALUE 1.5 "é" "€" "\ud800" :a :a/b 'a/b (int 1) (short 2) (byte 3) \c
   (float 4) (biginteger 5) 6N 7.5M 1/3 #uuid "00000000-0000-0001-0000-000000000002" #inst "2020"
   (Instant/ofEpochSecond 1 2) (Duration/ofSeconds 3 4) (LocalDate/of 2020 1 2) (LocalTime/of 3 4 5)
   (LocalDateTime/parse "2020-01-02T03:04") (Year/of 2020) (YearMonth/parse "2020-01")
   (MonthDay/parse "--01-02") (OffsetTime/parse "03:04+01:00") (OffsetDateTime/parse "2020-01-02T03:04+01:00")
   (ZonedDateTime/parse "2020-01-02T03:04+01:00[Europe/Paris]") (Period/of 1 2 3) (ZoneId/of "Europe/Paris")
   (java.sql.Timestamp. 1234) (java.net.URI. "urn:a") (java.math.MathContext. 5) Locale/FRANCE
   (java.sql.Date. 1) (java.sql.Time. 2) (Currency/getInstance "EUR") java.nio.charset.StandardCharsets/UTF_8
   java.time.temporal.WeekFields/ISO (HexFormat/ofDelimiter ":") {:a 1} (zipmap (range 20) (range 20))
   (sorted-map-by > 1 2 3 4) #{1} (sorted-set 2 1) (vector-of :int 1) (first {1 2}) '(1 2)
   (conj clojure.lang.PersistentQueue/EMPTY 1) (map inc [1 2]) java.time.DayOfWeek/MONDAY
   (ArrayList. [1 2]) (LinkedHashMap. {1 2}) (TreeSet. [2 1]) (Optional/of 1) (->Parcel 1 2.5)])

(defn- get-events [client]
  (lsa/topic client "team/events" {:partitions 2 :retention-ms (* 100 year-ms)}))

(defn- get-ledger [client]
  (lsa/topic client "team/ledger" {:partitions 4}))

(defn- create-event [index]
  {:index index :text (apply str (repeat 500 index))})

(defn- take-values!
  "Takes and acknowledges `value-count` values."
  [channel value-count]
  (loop [values []]
    (if (= value-count (count values))
      values
      (let [batch (lsa/take-batch! channel (min 100 (- value-count (count values))) {:timeout-ms 60000})]
        (check-equal (str "a value after " (count values) " of " value-count) true (boolean (seq batch)))
        (run! deref (mapv #(lsa/ack-async! channel %) batch))
        (recur (into values batch))))))

(defn write-data!
  "Leaves `client` with a held event of the subscription \"partial\"."
  [client]
  (ls/atom client "team/values" (create-values) :ttl-ms (* 10 year-ms))
  (let [events (get-events client)
        partial-subscription (lsa/subscribe events "partial")
        tasks (lsa/chan client "team/tasks" 10)
        dead-letters (lsa/chan client "team/dead-letters" 10)]
    (lsa/subscribe events "stopped")
    (dotimes [index event-count]
      (lsa/put! events (create-event index) {:key 0}))
    (take-values! partial-subscription acknowledged-event-count)
    (a/<!! partial-subscription)
    (lsa/subscribe events "late" {:from :latest})
    (lsa/put! tasks [:delayed] {:delay-ms year-ms})
    (lsa/put! tasks [:poison] {:key :parcel})
    (with-open [_ (lsa/consume tasks (fn [_] (throw (ex-info "poison" {})))
                               {:max-attempts 2 :dead-letter dead-letters :on-error (fn [_])})]
      (a/<!! dead-letters))
    (lsa/set-buffer! tasks 20)))

(defn- catch-type [f]
  (try (f) (catch clojure.lang.ExceptionInfo e (:type (ex-data e)))))

(defn check-data
  "Throws unless the cluster has what `write-data!` left. Consumes the events."
  [client]
  (let [values @(ls/atom client "team/values")
        events (get-events client)
        dead-letters (lsa/get-chan client "team/dead-letters")]
    (check-equal "the values" (create-values) values)
    (check-equal "their classes" (map class (create-values)) (map class values))
    (check-equal "a protected name" :lockstep/forbidden (catch-type #(ls/atom client "closed/0" 0)))
    (lsa/put! events (create-event event-count) {:key 0})
    (doseq [[subscription-name first-index] {"stopped" 0 "partial" acknowledged-event-count "late" event-count}
            :let [expected (map create-event (range first-index (inc event-count)))
                  subscription (lsa/subscribe events subscription-name {:from :latest})]]
      (check-equal subscription-name expected (take-values! subscription (count expected)))
      (check-equal "a further event" nil (a/poll! subscription)))
    (check-equal "the delayed values" [[:delayed]]
                 (map :value (lsa/peek-values (lsa/get-chan client "team/tasks") {:state :delayed})))
    (let [dead-letter (first (lsa/take-batch! dead-letters 1 {:timeout-ms 60000}))]
      (check-equal "the dead letter" [[:poison] {:attempts 2 :channel "team/tasks" :key :parcel}]
                   [dead-letter (dissoc (lsa/get-failure dead-letters dead-letter) :error)]))))

(def ^:private started-counts (vec (repeatedly writer-count #(atom 0))))
(def ^:private acknowledged-counts (vec (repeatedly writer-count #(atom 0))))

(defn count-started [_client] (mapv deref started-counts))

(defn count-acknowledged [_client] (mapv deref acknowledged-counts))

(defn- get-counter [client writer]
  (ls/ref client (str "team/commits/" writer)))

(defn- run-transfers!
  "Commits transfers until one fails. Each counts itself, and puts its description on the ledger."
  [client accounts writer]
  (let [ledger (get-ledger client)
        counter (get-counter client writer)]
    (ls/create! counter 0)
    (while true
      (let [[from to] (shuffle accounts)]
        (swap! (started-counts writer) inc)
        (ls/dosync (alter from dec)
                   (alter to inc)
                   (lsa/put! ledger {:writer writer :number (alter counter inc) :from from :to to} {:key writer}))
        (swap! (acknowledged-counts writer) inc)))))

(defn start-transfers!
  "Starts the writers, with a watch and a snapshot that last as long as `client`."
  [client account-count]
  (let [minimum 0
        accounts (mapv #(ls/ref client (str "team/account/" %) initial-balance :validator (fn [balance] (>= balance minimum)))
                       (range account-count))]
    (lsa/subscribe (get-ledger client) "audit")
    (add-watch (first accounts) :watch (fn [& _]))
    (ls/snapshot client)
    (dotimes [writer writer-count]
      (future (run-transfers! client accounts writer)))))

(defn await-transfers
  "Returns once each writer has committed `transfer-count` further transfers."
  [client transfer-count]
  (let [expected-counts (map #(+ transfer-count %) (count-acknowledged client))]
    (while (some neg? (map - (count-acknowledged client) expected-counts))
      (Thread/sleep 10))))

(defn check-transfers
  "Throws unless the commits are within the bounds in `path`, the ledger has each once and in order,
  and the balances follow from the ledger."
  [client path]
  (let [[lower-bounds upper-bounds] (edn/read-string (slurp (str path)))
        commit-counts (mapv #(deref (get-counter client %)) (range writer-count))
        audit (lsa/subscribe (get-ledger client) "audit" {:from :latest})
        transfers (take-values! audit (reduce + commit-counts))]
    (check-equal (str "commits " commit-counts " from " lower-bounds " to " upper-bounds)
                 true (every? true? (map <= lower-bounds commit-counts upper-bounds)))
    (check-equal "a further transfer" nil (a/poll! audit))
    (check-equal "the ledger"
                 (zipmap (range) (map #(range 1 (inc %)) commit-counts))
                 (update-vals (group-by :writer transfers) #(map :number %)))
    (check-equal "the balances"
                 (reduce (fn [balances {:keys [from to]}]
                           (-> balances
                               (update from (fnil dec initial-balance))
                               (update to (fnil inc initial-balance))))
                         {} transfers)
                 (into {} (ls/scan client "team/account/")))
    (doseq [account (distinct (map :from transfers))]
      (check-equal "an overdraft" :refused (try (ls/dosync (ref-set account -1))
                                                (catch IllegalStateException _ :refused))))))
