(ns lockstep.objects.repeated-run-test
  "A body that discovers a key runs again, and must then see what it saw before."
  (:require [clojure.core.async :as a]
            [clojure.math :as math]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture :refer [client create-atom generate-name]])
  (:import (clojure.lang Reflector RT)
           (java.time Clock Instant LocalDateTime LocalTime OffsetDateTime ZoneOffset ZonedDateTime)
           (java.util ArrayList Collections Date Random UUID)
           (java.util.concurrent ThreadLocalRandom)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(deftype Token [id])

(def random-sources
  {:rand #(rand)
   :rand-int #(vec (repeatedly 4 (fn [] (rand-int 1000000))))
   :random-sample #(vec (random-sample 0.5 (range 60)))
   :shuffle #(shuffle (range 30))
   :random-uuid #(random-uuid)
   :gensym #(gensym "id")
   :next-id #(vector (RT/nextID) (RT/nextID))
   :math #(math/random)
   :strict-math #(StrictMath/random)
   :uuid #(UUID/randomUUID)
   :new-random #(.nextLong (Random.))
   :thread-local-random #(.nextLong (ThreadLocalRandom/current) 1 Long/MAX_VALUE)
   :java-shuffle #(vec (doto (ArrayList. ^java.util.List (range 30)) Collections/shuffle))
   :reflective-constructor #(.nextLong ^Random (Reflector/invokeConstructor Random (object-array 0)))
   :reflective-method #(Reflector/invokeInstanceMethod
                        (Reflector/invokeStaticMethod ThreadLocalRandom "current" (object-array 0))
                        "nextLong" (object-array 0))
   :identity-hash #(vector (System/identityHashCode (Object.)) (System/identityHashCode [(rand)]))
   :hash #(vector (hash (atom 0)) (hash (long-array 1)) (.hashCode (Token. 1)))
   :str #(str (Object.) (Token. 1) (.toString (Object.)))
   :append #(str (.append (StringBuilder.) (Object.)) (java.util.Objects/toString (Object.)))
   :combined-hash #(mapv (fn [_] (java.util.Objects/hash (object-array [(Object.) nil]))) (range 2))
   :pr-str #(pr-str (atom 0) (atom 0))
   :java-set-order #(mapv deref (java.util.HashSet. ^java.util.List (mapv atom (range 30))))
   :format #(format "%s %s" (Token. 1) (fn [] (rand)))
   :local-var #(with-local-vars [variable 0] (hash variable))
   :linked-set #(mapv hash (java.util.LinkedHashSet. [(Object.) (long-array 1)]))
   :set-order #(mapv deref (set (map atom (range 30))))})

(def clock-sources
  {:nano-time #(System/nanoTime)
   :millis #(System/currentTimeMillis)
   :date #(.getTime (Date.))
   :instant #(str (Instant/now))
   :local-time #(str (LocalTime/now))
   :local-date-time #(str (LocalDateTime/now ZoneOffset/UTC))
   :offset-date-time #(str (OffsetDateTime/now))
   :zoned-date-time #(str (ZonedDateTime/now))
   :clock #(str (Instant/now (Clock/systemUTC)))
   :tick-clock #(.millis (Clock/tickMillis ZoneOffset/UTC))
   :reflective-clock #(Reflector/invokeInstanceMethod (Clock/systemDefaultZone) "millis" (object-array 0))})

(defn- create-named-atoms!
  "Creates 600 atoms with names from `source`, which takes several runs, and returns the last name."
  [prefix source]
  (let [suffix (source)]
    (last (for [index (range 600)]
            (doto (str prefix "/" index "/" suffix)
              (as-> name (ls/atom client name index)))))))

(deftest names-from-any-source-converge
  (doseq [[label source] (merge random-sources clock-sources)]
    (testing label
      (let [prefix (generate-name)
            name (ls/dosync (create-named-atoms! prefix source))]
        (is (= 599 @(ls/atom client name)))))))

(deftest an-identity-hash-inside-the-jdk-is-refused-only-if-the-call-runs-again
  (let [handle (create-atom nil)]
    (doseq [[label source]
            {:set #(count (java.util.HashSet. [(long-array 1) (Object.)]))
             :add #(count (doto (java.util.HashSet.) (.add #"pattern")))
             :put #(count (doto (java.util.HashMap.) (.put (ArrayList. [(Object.)]) 1)))
             :factory #(count (java.util.Set/of (Object.) (Object.)))
             :hash #(.hashCode (ArrayList. [(ex-info "" {})]))
             :str #(str (java.util.Optional/of (Object.)))
             :format #(format "%s" (long-array 1))}
            :let [prefix (generate-name)]]
      (testing label
        (is (some? (swap! handle (fn [_] (source)))))
        (is (thrown-with-msg? clojure.lang.ExceptionInfo #"must run again.*identity hash"
                              (ls/dosync (create-named-atoms! prefix source))))))))

(deftest separate-calls-draw-different-numbers
  (let [handle (create-atom nil)]
    (doseq [[label source] random-sources]
      (testing label
        (is (apply distinct? (concat (repeatedly 3 #(swap! handle (fn [_] (source))))
                                     (repeatedly 3 #(ls/dosync (reset! handle (source)))))))))))

(deftest uuids-are-distinct-and-of-version-4
  (let [handle (create-atom nil)
        uuids (mapcat deref (mapv (fn [_] (ls/dosync-async @handle (vec (repeatedly 100 random-uuid))))
                                  (range 200)))]
    (is (= 20000 (count (set uuids))))
    (is (= #{[4 2]} (set (map (fn [^UUID uuid] [(.version uuid) (.variant uuid)]) uuids))))))

(defn- count-hit! [name] (swap! (ls/atom client name) inc))

(defn- acknowledge-first! [channel values] (lsa/ack! channel (:value values)))

;; 600 trials of probability 1/2 leave 220 to 380 once in 10^10 tests. Drawing twice gives 150.
(defn- expected-hit-count? [hit-count] (< 220 hit-count 380))

(defn- flip-clock [] (even? (hash (System/nanoTime))))

(deftest a-branch-that-discovers-a-key-keeps-its-probability
  (doseq [flip [#(< (rand) 0.5) flip-clock]
          :let [trials (mapv (fn [_] (create-atom 0)) (range 20))
                name (generate-name)
                hits (ls/atom client name 0)]]
    (testing "in a transaction"
      (doseq [trial (take 600 (cycle trials))]
        (ls/dosync (swap! trial inc) (when (flip) (count-hit! name))))
      (is (expected-hit-count? @hits)))
    (testing "in an update function"
      (reset! hits 0)
      (doseq [trial (take 600 (cycle trials))]
        (swap! trial #(do (when (flip) (count-hit! name)) (inc %))))
      (is (expected-hit-count? @hits)))))

(deftest a-branch-that-discovers-a-new-key-in-each-call-keeps-its-probability
  (doseq [[label flip] {:random #(< (rand) 0.5) :clock flip-clock}
          :let [trial (create-atom 0)]
          [call-type run-trial]
          {:dosync (fn [name] (ls/dosync (swap! trial inc) (when (flip) (count-hit! name))))
           :swap (fn [name] (swap! trial #(do (when (flip) (count-hit! name)) (inc %))))}]
    (testing [label call-type]
      (let [names (vec (repeatedly 600 generate-name))
            counters (mapv #(ls/atom client % 0) names)]
        (run! run-trial names)
        (is (expected-hit-count? (transduce (map deref) + counters)))))))

(deftest a-call-that-first-runs-on-guesses-takes-effect-once
  ;; Most pairs of accounts are on two shards, and every call computes a further name.
  (let [accounts (mapv (fn [_] (create-atom 0)) (range 8))
        names (vec (repeatedly 2 generate-name))
        counters (mapv #(ls/atom client % 0) names)]
    (doseq [[from to] (take 600 (cycle (partition 2 accounts)))]
      (ls/dosync (swap! from dec) (swap! to inc) (count-hit! (rand-nth names))))
    (is (= (take 8 (cycle [-150 150])) (map deref accounts)))
    (is (= 600 (transduce (map deref) + counters)))
    (is (expected-hit-count? @(first counters)))))

(deftest a-branch-that-discovers-a-delivery-keeps-its-probability
  (doseq [flip [#(< (rand) 0.5) flip-clock]
          :let [channel (lsa/chan client (generate-name) 600)
                channel-atom (create-atom channel)]]
    (run! #(a/put! channel %) (range 600))
    (let [results (mapv (fn [_]
                          (let [values {:value (a/<!! channel)}]
                            (ls/dosync-async (when (flip) (acknowledge-first! @channel-atom values) :hit))))
                        (range 600))]
      (is (expected-hit-count? (count (keep deref results)))))))

(def get-memoized-id (memoize (fn [_] (random-uuid))))

(deftest a-memoized-function-keeps-its-results-for-one-run
  (let [handle (create-atom nil)
        draw-ids #(swap! handle (fn [_] (mapv get-memoized-id [1 1 2])))]
    (is (= 4 (count (set (concat (draw-ids) (draw-ids))))))))

(deftest time-passes-within-and-between-calls
  (let [handle (create-atom [])
        start-ms (System/currentTimeMillis)]
    (run! deref (mapv (fn [_] (ls/swap-async! handle #(conj % (System/nanoTime)))) (range 50)))
    (is (apply <= @handle))
    (is (<= (+ start-ms 2)
            (swap! handle (fn [_]
                            (let [deadline (+ (System/nanoTime) 2000000)]
                              (while (< (System/nanoTime) deadline))
                              (System/currentTimeMillis))))
            (System/currentTimeMillis)))))
