(ns lockstep.sandbox.allowed-cases
  "Functions that must return in the sandbox what they return locally. Interop without hints is part
  of what is tested."
  (:require [clojure.math :as math]
            [clojure.set :as set]
            [clojure.string :as string]
            [clojure.walk :as walk])
  (:import (java.time Duration Instant LocalDate ZoneId)
           (java.time.format DateTimeFormatter)
           (java.time.temporal ChronoUnit)))

(defmacro cases [& forms]
  (vec (for [form forms] [(pr-str form) `(fn [] ~form)])))

(defn unhinted [value] value)
(defn sum-to [n] (if (zero? n) 0 (+ n (sum-to (dec n)))))
(defn scale ^double [^long n] (* 1.5 n))
(def lookup-table (byte-array [1 2 3]))
(def ^:dynamic *rate* 1)
(defprotocol Shape (area [shape]) (stream [shape]))
(defrecord Square [side] Shape (area [_] (* side side)) (stream [_] :own-method))
(deftype Counter [^:unsynchronized-mutable total]
  Shape
  (area [_] (set! total (inc total))))
(extend-protocol Shape Long (area [number] number))
(defmulti describe :kind)
(defmethod describe ::vehicle [_] "vehicle")
(defmethod describe :default [_] "other")
(derive ::van ::vehicle)

(def function-cases
  (cases
   (sum-to 5000)
   (scale 4)
   (aget ^bytes lookup-table 1)
   (vec (doto (aclone ^bytes lookup-table) (aset-byte 0 9)))
   (let [total (atom 0 :validator nat-int?)] (dotimes [index 10] (swap! total + index)) @total)
   (let [total (volatile! 0)] (doseq [n [1 2] m [3 4]] (vswap! total + (* n m))) @total)
   (let [account (ref 1)] (dosync (alter account inc) (commute account + 2)) @account)
   (let [cached (memoize inc)] [(cached 1) (cached 1)])
   (with-local-vars [total 1] (var-set total 2) @total)
   (binding [*rate* 2] (set! *rate* 3) *rate*)
   (locking :shared (force (delay 1)))
   (try (/ 1 0) (catch ArithmeticException e (ex-message e)) (finally (inc 1)))
   (try (throw (ex-info "failed" {:id 1})) (catch Throwable e (ex-data e)))
   (try (assert (pos? (unhinted -1))) (catch AssertionError _ :failed))
   ((fn [n] {:pre [(pos? n)] :post [(even? %)]} (* 2 n)) 1)
   (let [{:keys [a b] :or {b 2} [c & more] :items} {:a 1 :items [3 4 5]}] [a b c more])
   ((fn [& {:keys [a]}] a) :a 1)
   (for [a (range 40) :let [b (* a a)] :when (odd? b) :while (< a 35)] b)
   (mapv #(case % 1 :one "a" :text (:x :y) :keyword [1] :vector :other) [1 "a" :y [1] 2.0])
   (try (case (unhinted 1) 2 :two) (catch IllegalArgumentException e (ex-message e)))
   (condp = (unhinted 2) 1 :one 2 :two)
   (letfn [(even [n] (or (zero? n) (odd (dec n)))) (odd [n] (and (pos? n) (even (dec n))))] (even 9))
   (some-> {:a 1} :a inc (as-> n (cond-> n (even? n) (* 2))))
   (take 5 (lazy-cat [1] (lazy-seq (range))))
   (into [] (comp (map inc) (partition-all 2) (dedupe) cat (take 5)) (range))
   (let [numbers (long-array [1 2])] (areduce numbers i sum 0 (+ sum (aget numbers i))))
   (let [numbers (long-array [1 2])] (vec (amap numbers i _ (inc (aget numbers i)))))
   (with-precision 5 (/ 1M 3))
   (with-out-str (println "text" {:a 1}) (printf "%d" 1))
   (with-open [writer (java.io.StringWriter.)] (.write writer "text") (str writer))
   (io! 1)
   ((bound-fn [] *rate*))
   ((memfn length) "abc")
   [(area (->Square 2)) (area 3) (stream (map->Square {:side 1})) (satisfies? Shape 1)]
   (let [square (assoc (->Square 2) :color :red)] [(pr-str square) (hash square) (seq square)])
   [(.area (unhinted (->Square 2))) (.-side (unhinted (->Square 2)))]
   (let [counter (Counter. 0)] (area counter) (area counter))
   (area (reify Shape (area [_] 7)))
   [(describe {:kind ::van}) (describe {})]
   [(isa? ::van ::vehicle) (parents ::van) (ancestors ::van) (descendants ::vehicle)]
   (count (str (reduce *' (range 1 10001))))
   (.modPow (biginteger 3) (biginteger 1000) (biginteger 1009))
   (.setScale 1.005M 2 java.math.RoundingMode/HALF_UP)
   [(string/upper-case "a") (string/split "a,b" #",") (string/replace "ab" #"(a)" "$1$1")]
   [(re-seq #"\d+" "1 22") (.replaceAll "aa" "a" "b") (vec (.split (unhinted "a b") " "))]
   (set/join #{{:a 1}} #{{:a 1 :b 2}})
   (walk/postwalk #(if (number? %) (inc %) %) {:a [1 #{2}]})
   [(math/sqrt 16) (math/round 1.5) (Math/abs -1) (Math/abs (unhinted -1)) Long/MAX_VALUE]
   [(.length (unhinted "abc")) (.size (unhinted [1])) (.getMessage (unhinted (Exception. "text")))]
   (.next (.iterator (unhinted (java.util.ArrayList. (unhinted [1])))))
   (.getKey (first (doto (java.util.HashMap.) (.put 1 2))))
   (str (doto (StringBuilder.) (.append "a") (.append 1) (.append (unhinted "b"))))
   (.computeIfAbsent (java.util.HashMap.) 1 inc)
   (.plusDays (LocalDate/parse "2024-02-28") 2)
   (.plus (unhinted Instant/EPOCH) (Duration/ofMinutes 5))
   (.between ChronoUnit/DAYS (LocalDate/of 2024 1 1) (LocalDate/of 2025 1 1))
   (.format (.atZone Instant/EPOCH (ZoneId/of "Asia/Tokyo")) DateTimeFormatter/ISO_DATE_TIME)
   [(inst-ms #inst "2020-01-01") (pr-str #inst "2020-01-01") (java.util.UUID. 1 2)]
   (.encodeToString (java.util.Base64/getEncoder) (.getBytes "text" "UTF-8"))
   (peek (conj clojure.lang.PersistentQueue/EMPTY 1))
   [(pos? (System/currentTimeMillis)) (< (rand) 1) (uuid? (random-uuid)) (inst? (Instant/now))]))

(defn create-orders
  "Returns a map whose encoding is just under 4 MiB."
  []
  (into {} (for [id (range 100000)] [id {:customer (str "customer-" id) :total id}])))

(def large-value-cases
  "Triples of a name, a function that creates an atom's value, and a function to swap it with."
  [["update every entry" create-orders (fn [orders] (update-vals orders #(update % :total dec)))]
   ["sort" create-orders (fn [orders] (mapv :total (sort-by :customer (vals orders))))]
   ["group" create-orders (fn [orders] (group-by #(mod (:total %) 100) (vals orders)))]
   ["walk" create-orders (fn [orders] (walk/postwalk identity orders))]
   ["build" (constantly nil) (fn [_] (create-orders))]
   ["map numbers" #(vec (range 1000000)) (fn [numbers] (mapv dec numbers))]
   ["count words"
    #(string/join " " (map (fn [n] (mod n 1000)) (range 1000000)))
    (fn [text] (frequencies (re-seq #"\w+" text)))]
   ["replace text" #(.repeat "abc " 1000000) (fn [text] (string/replace text #"b" "x"))]])
