(ns lockstep.objects.library-test
  "Common libraries and JDK values in shipped functions, compared with the same code in Clojure."
  (:require [clojure.data.json :as json]
            [clojure.spec.alpha :as s]
            [clojure.spec.gen.alpha :as gen]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [clojure.tools.logging :as log]
            [clojure.tools.logging.impl :as log-impl]
            [clojure.tools.logging.readable :as readable-log]
            [clojure.tools.logging.test :refer [the-log with-log]]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture
             :refer [catch-error-type catch-exception client create-atom create-ref generate-name
                     wait-until]])
  (:import (clojure.lang ExceptionInfo)
           (java.time Clock Instant LocalDate ZoneId ZonedDateTime)
           (java.time.format DateTimeFormatter DateTimeFormatterBuilder FormatStyle ResolverStyle)
           (java.time.temporal ChronoField WeekFields)
           (java.util Currency HexFormat Locale)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(defn- call-on-server [function]
  (swap! (create-atom nil) (fn [_] (function))))

(defmacro ^:private are-equal-on-server [& forms]
  `(do ~@(for [form forms]
           `(let [function# (fn [] ~form)]
              (is (= (function#) (call-on-server function#)) ~(pr-str form))))))

(s/def ::weight pos-int?)
(s/def ::status #{:new :booked})
(s/def ::code (s/with-gen (s/and string? #(re-matches #"[A-Z]+" %)) #(gen/return (slurp "code.txt"))))
(s/def ::parcel (s/keys :req-un [::weight] :opt-un [::status ::code ::contents]))
(s/def ::contents (s/coll-of ::parcel :kind vector? :max-count 3))
(s/def ::id (s/or :number int? :name (s/nilable string?)))
(s/def ::tree (s/or :leaf int? :branch (s/coll-of ::tree)))
(s/def ::route (s/cat :stops (s/+ keyword?) :end (s/? (s/alt :hour int? :label string?))))
(s/def :depot/capacity nat-int?)
(defmulti get-event-spec :type)
(defmethod get-event-spec :weighed [_] (s/merge ::parcel (s/keys :req-un [::id])))
(s/def ::event (s/multi-spec get-event-spec :type))
(def known-ids (atom #{1}))
(s/def ::known-id #(contains? @known-ids %))

(defn add-weight [parcel weight]
  {:pre [(s/valid? ::weight weight)] :post [(s/valid? ::parcel %)]}
  (update parcel :weight + weight))

(deftest specs-give-their-local-results
  (are-equal-on-server
   (vec (for [spec [::parcel ::id ::tree ::route ::event (s/map-of keyword? ::weight) (s/tuple keyword? int?)
                    (s/keys* :req-un [::weight]) (s/int-in 0 5) (s/every int?) even?]
              value [3 nil [:north 7] [:weight 1] [1 [2 [3]]] {:weight 1 :code "AB" :contents [{:weight 2}]}
                     {:weight 1 :code "a"} {:type :weighed :weight 1 :id "a"}]
              :when (or (not= spec even?) (int? value))]
          [(s/conform spec value) (pr-str (::s/problems (s/explain-data spec value)))]))
   [(s/explain-str ::parcel {:weight 0}) (pr-str (s/form ::code)) (s/describe ::route)
    (s/unform ::route (s/conform ::route [:north :south 7]))]))

(deftest specs-work-in-validators-and-preconditions
  (doseq [validator [#(s/valid? ::parcel %) (partial s/valid? ::parcel)
                     (partial s/valid? (s/and map? (s/keys :req-un [::weight])))]
          :let [parcel (create-atom {:weight 1} :validator validator)]]
    (is (= {:weight 3} (swap! parcel add-weight 2)))
    (is (thrown? AssertionError (swap! parcel add-weight -1)))
    (is (thrown? IllegalStateException (swap! parcel assoc :weight 0)))
    (is (thrown? IllegalStateException (swap! parcel assoc :depot/capacity -1)))
    (is (= {:weight 3} @parcel))))

(deftest a-call-sees-the-current-specs-and-assertion-setting
  (let [check #(s/valid? ::limit 5)
        assert-weight #(s/assert ::weight 0)]
    (s/def ::limit #(< % 3))
    (is (false? (call-on-server check)))
    (s/def ::limit #(< % 9))
    (is (true? (call-on-server check)))
    (is (= 0 (call-on-server assert-weight)))
    (try (s/check-asserts true)
         (is (thrown-with-msg? ExceptionInfo #"Spec assertion failed" (call-on-server assert-weight)))
         (finally (s/check-asserts false)))))

(deftest shipping-does-not-break-a-forward-reference
  (s/def ::early (s/and ::late))
  (is (true? (call-on-server #(s/valid? ::weight 1))))
  (s/def ::late int?)
  (are-equal-on-server (s/valid? ::early 1)))

(deftest an-impure-spec-or-a-generator-is-refused-when-used
  (is (thrown-with-msg? ExceptionInfo #"known-id cannot be shipped.*known-ids.*library_test.clj:\d+"
                        (call-on-server #(s/valid? (s/keys) {::known-id 1}))))
  (is (= :lockstep/function-rejected (catch-error-type (call-on-server #(gen/generate (s/gen ::weight)))))))

(deftest a-large-registry-supplies-an-unnamed-spec-on-request
  (let [names (mapv #(keyword "generated" (str "key-" %)) (range 600))
        value {(first names) :text}]
    (try
      (run! #(s/def-impl % `int? int?) names)
      (is (false? (swap! (create-atom value) #(s/valid? (s/keys) %))))
      (is (thrown-with-msg? ExceptionInfo #"spec :generated/key-0.*stored validator"
                            (reset! (create-atom {} :validator #(s/valid? (s/keys) %)) value)))
      (finally (run! #(s/def-impl % nil nil) names)))))

(defn- list-log-entries []
  (mapv (juxt :level :message (comp ex-message :throwable)) (the-log)))

(deftest log-entries-reach-the-caller
  (let [write-entries #(do (log/info "booked" 7)
                           (log/warnf "%d late" 2)
                           (log/error (ex-info "lost" {}) "failed")
                           (readable-log/debug "label" (str "a"))
                           (log/log "audit" :info nil {:id 1})
                           (log/spyf "sum %d" (+ 1 2)))
        observe (fn [run] (with-log [(run) (list-log-entries) (mapv (comp str :logger-ns) (the-log))]))
        handle (create-atom nil)]
    (is (= (observe write-entries)
           (observe #(call-on-server write-entries))
           (observe #(deref (ls/dosync-async (reset! handle (write-entries)))))))))

(deftest a-disabled-level-evaluates-no-arguments
  (let [write-entry #(log/debug (throw (ex-info "evaluated" {})))]
    (binding [log/*logger-factory* log-impl/disabled-logger-factory]
      (is (nil? (call-on-server write-entry))))
    (with-log (is (thrown-with-msg? ExceptionInfo #"evaluated" (call-on-server write-entry))))))

(defn- increment-all! [names]
  (run! #(alter (ls/ref client %) inc) names))

(deftest only-the-committed-run-logs-and-taps
  (let [names (vec (repeatedly 20 #(doto (generate-name) (as-> name (ls/ref client name 0)))))
        stock (create-ref 0 :validator #(do (log/info "validating" %) (< % 2)))
        tapped (atom [])
        tap #(swap! tapped conj %)
        run #(ls/dosync (tap> {:stock (alter stock inc)}) (log/info "started") (increment-all! names))]
    (add-tap tap)
    (try
      (with-log
        (run)
        (is (thrown? IllegalStateException (run)))
        (is (= [[:info "started" nil] [:info "validating 1" nil]] (list-log-entries))))
      (is (true? (call-on-server #(tap> [inc nil]))))
      (is (wait-until #(some vector? @tapped)))
      (is (= [{:stock 1} ["#object[clojure.core$inc]" nil]] @tapped))
      (finally (remove-tap tap)))))

(deftest excess-output-does-not-fail-the-call
  (with-log
    (is (= :committed (call-on-server #(let [text (.repeat "x" 10000)]
                                         (log/log :info (range))
                                         (dotimes [_ 1030] (log/log :info text))
                                         :committed))))
    (is (= 1025 (count (the-log))))
    (is (re-find #"Dropped 7 " (:message (last (the-log)))))))

(deftest json-gives-its-local-results
  (are-equal-on-server
   (json/write-str {:id 1 :tags ["é" nil 1.5 1/2] :at (Instant/ofEpochSecond 5) :day (java.sql.Date/valueOf "2027-01-08")})
   (json/read-str "{\"a\": [1, 2.5, \"\\u00e9\", null]}" :key-fn keyword :bigdec true)
   (json/read (java.io.StringReader. "[true]")))
  (is (thrown? java.io.EOFException (call-on-server #(json/read-str "[1,")))))

(def formatters
  (-> (mapv #(DateTimeFormatter/ofPattern % Locale/FRANCE)
            ["yyyy-MM-dd" "yyyyMMddHHmmssSSS" "EEE, MMM d, ''yy" "h 'o''clock' a (zzzz)" "uuuu-MM-dd['T'HH:mm[XXX]]"
             "YYYY-'W'ww-e" "QQQ G D n VV O B"])
      (into (for [^java.lang.reflect.Field field (.getFields DateTimeFormatter)] (.get field nil)))
      (conj (.withZone (DateTimeFormatter/ofLocalizedDateTime FormatStyle/MEDIUM) (ZoneId/of "Asia/Tokyo"))
            (.withResolverStyle (DateTimeFormatter/ofPattern "yyyy-MM-dd") ResolverStyle/STRICT))))

(defn- create-month-formatter ^DateTimeFormatter []
  (-> (DateTimeFormatterBuilder.) (.appendPattern "yyyy-MM") (.parseDefaulting ChronoField/DAY_OF_MONTH 1) .toFormatter))

(def ^Clock fixed-clock (Clock/fixed (Instant/ofEpochSecond 5) (ZoneId/of "Asia/Tokyo")))
(def ^Clock system-clock (Clock/systemUTC))

(deftest jdk-values-in-vars-give-their-local-results
  (are-equal-on-server
   (vec (for [^DateTimeFormatter formatter formatters
              :let [text (.format formatter (ZonedDateTime/parse "2027-01-08T17:04:05.060-05:00[America/New_York]"))]]
          [text (try (LocalDate/parse text formatter) (catch java.time.DateTimeException _ :no-date))]))
   (LocalDate/parse "2027-01" (create-month-formatter))
   (ZonedDateTime/now fixed-clock))
  (is (instance? Instant (call-on-server #(Instant/now system-clock))))
  (testing "in a stored validator"
    (let [formatter (first formatters)
          clock system-clock
          day (create-atom "2020-01-08" :validator #(.isBefore (LocalDate/parse % formatter) (LocalDate/now clock)))]
      (is (thrown? IllegalStateException (reset! day "9999-01-01"))))))

(deftest a-formatter-that-cannot-be-copied-is-refused
  (doseq [formatter [(create-month-formatter)
                     (-> (DateTimeFormatterBuilder.) (.appendInstant 3) .toFormatter)
                     (-> (DateTimeFormatterBuilder.) (.appendText ChronoField/DAY_OF_MONTH {1 "1st"}) .toFormatter)]]
    (is (thrown-with-msg? ExceptionInfo #"create it inside the function" (call-on-server #(str formatter))))))

(deftest jdk-values-are-stored-with-their-class
  (let [values [(java.sql.Date/valueOf "2027-01-08") (java.sql.Time/valueOf "17:04:05") (Currency/getInstance "EUR")
                java.nio.charset.StandardCharsets/UTF_16 WeekFields/ISO (.withUpperCase (HexFormat/ofDelimiter ":"))]]
    (is (= (map (juxt class identity) values)
           (map (juxt class identity) (swap! (create-atom values) identity))))))

(defmacro ^:private get-line-number [] (:line (meta &form)))

(defprotocol Priced (get-price [item]))
(def first-line-number (get-line-number))
(defrecord Quote [] Priced (get-price [_] (slurp "price.txt")))
(defn- read-home [] (System/getenv "HOME"))
(defn- count-known-ids [] (count @known-ids))
(defn- print-greeting [] (println "hello"))

(deftest a-refusal-names-the-file-the-line-and-the-method
  (doseq [[line-offset function name] [[1 #(get-price {}) "library_test.Quote.get_price"]
                                       [2 #(read-home) "library-test/read-home"]
                                       [3 #(count-known-ids) "library-test/count-known-ids"]
                                       [4 #(print-greeting) "library-test/print-greeting"]]]
    (is (= (str "(at library_test.clj:" (+ first-line-number line-offset) " in lockstep.objects." name ")")
           (re-find #"\(at .*" (ex-message (catch-exception (call-on-server function))))))))
