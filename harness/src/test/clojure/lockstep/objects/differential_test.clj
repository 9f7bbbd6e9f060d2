(ns lockstep.objects.differential-test
  "Runs seeded programs on Clojure's own atoms and refs and on a cluster, and compares the result or
  exception of every statement, the final state and the events of watches.

  The run on Clojure models two documented differences: `compare-and-set!` compares by `=`, and a
  transaction includes its writes to atoms.

  -Dlockstep.differential.programs=200 runs more programs than the default."
  (:require [clojure.test :refer [deftest is use-fixtures]]
            [clojure.walk :as walk]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture :refer [create-atom create-ref wait-until]])
  (:import (java.util Random)
           (lockstep.testing TestCluster)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(def ^:private statement-count 30)
(def ^:private ref-count 20)

(def ^:private ^:dynamic ^Random *random*)

(defn- generate-int [bound] (long (.nextInt *random* (int bound))))

(defn- choose [options] (nth options (generate-int (count options))))

(defmacro ^:private one-of
  "Evaluates one of `forms`, at random."
  [& forms]
  `(case (int (generate-int ~(count forms))) ~@(interleave (range) forms)))

(defn add-modulo [value addend] (mod (+ value addend) 100))

(defn- generate-update
  "Returns a function form followed by its further arguments."
  []
  (let [n (generate-int 9)]
    (one-of `[inc]
            `[- ~n]
            `[+ ~n 1 ~(generate-int 5)]
            `[add-modulo ~n]
            `[quot ~(generate-int 3)]
            `[(fnil dec 0)]
            `[(comp inc (partial max ~n))]
            `[(fn [v#] (if (odd? v#) (throw (ex-info "odd" {:value v#})) (+ v# ~'captured)))]
            `[(fn [v#] (count (take-while #(< % (mod v# 20)) (range))))]
            `[(fn [v#] (assert (< v# ~n)) v#)])))

(defn- generate-validator []
  (one-of nil `nat-int? `(fn [v#] (< v# ~(+ 10 (generate-int 20))))
          `(fn [v#] (or (not= v# ~(generate-int 10)) (throw (java.io.IOException. "checked"))))))

(defn- generate-ref []
  (one-of (choose '[x y z])
          `(~'refs ~(generate-int ref-count))
          `(nth ~'refs (mod (+ ~'captured ~(generate-int 50)) ~ref-count))
          `(~'refs (mod @~(choose '[x y z]) ~ref-count))))

(defn- generate-atom-operation []
  (let [target (choose '[a b])]
    (one-of `(swap! ~target ~@(generate-update))
            `(swap-vals! ~target ~@(generate-update))
            `(~(choose `[reset! reset-vals!]) ~target ~(- (generate-int 20) 2))
            `(~'compare-and-set ~target ~(one-of (generate-int 6) `(long @~target)) ~(- (generate-int 20) 2)))))

(defn- generate-transaction-step [depth]
  (let [generate-nested #(if (pos? depth) (generate-transaction-step (dec depth)) :leaf)]
    (one-of `(alter ~(generate-ref) ~@(generate-update))
            `(alter ~(generate-ref) ~@(generate-update))
            `(commute ~(generate-ref) ~@(generate-update))
            `(ref-set ~(generate-ref) (- @~(generate-ref) ~(generate-int 3)))
            `(ensure ~(generate-ref))
            (generate-atom-operation)
            `(try ~(generate-atom-operation) (catch Exception e# (ex-message e#)))
            `(swap! ~(choose '[a b]) add-modulo @~(generate-ref))
            `(alter ~(generate-ref) add-modulo @~(choose '[a b]))
            `(reduce (fn [sum# r#] (+ sum# @r#)) 0 (take ~(generate-int ref-count) ~'refs))
            `(doseq [r# (take ~(generate-int ref-count) ~'refs)] (alter r# add-modulo 1))
            `(let [~'x ~(generate-ref)] ~(generate-nested))
            `(let [~'captured ~(generate-int 9)] ~(generate-nested))
            `(if (even? @~(generate-ref)) ~(generate-nested) ~(generate-nested))
            `(~'transact ~(generate-nested) ~(generate-nested))
            `(try (alter ~(generate-ref) ~@(generate-update)) (catch Exception e# (ex-message e#)))
            `(when (zero? (mod @~(generate-ref) 5)) (io! :effect)))))

(defn- generate-statement []
  (let [reference (choose '[a b x y z])]
    (one-of (generate-atom-operation)
            (generate-atom-operation)
            (generate-atom-operation)
            (generate-atom-operation)
            `(deref ~reference)
            `(set-validator! ~reference ~(generate-validator))
            `(alter-meta! ~reference update :count (fnil + 0) ~(generate-int 5))
            `(~(choose `[alter commute]) ~(choose '[x y z]) inc)
            `(~'transact ~(vec (repeatedly (inc (generate-int 4)) #(generate-transaction-step 2))))
            `(~'transact ~(vec (repeatedly (inc (generate-int 2)) #(generate-transaction-step 2))))
            `(~'transact ~(generate-transaction-step 1)))))

(defn- generate-program [seed]
  (binding [*random* (Random. seed)]
    (vec (repeatedly statement-count generate-statement))))

(defn- compile-statements [program replacements]
  (eval (vec (for [statement program]
               `(fn [{:keys ~'[a b x y z refs captured]}]
                  ~(walk/postwalk-replace replacements statement))))))

(defn compare-and-set-by-equality! [target expected new-value]
  (let [actual @target]
    (compare-and-set! target (if (= expected actual) actual expected) new-value)))

(defn- make-atoms-transactional
  "Returns `statement` changed so that a failure undoes its writes to atoms, and a success gives each
  written atom's watch one event."
  [statement]
  (fn [objects]
    (let [atoms (select-keys objects [:a :b])
          old-values (update-vals atoms deref)
          watches (update-vals atoms #(.getWatches ^clojure.lang.IRef %))
          written-keys (volatile! #{})]
      (doseq [[k object] atoms]
        (add-watch object k (fn [& _] (vswap! written-keys conj k))))
      (try (let [result (statement objects)]
             (doseq [k @written-keys]
               ((get-in watches [k k]) k (atoms k) (old-values k) @(atoms k)))
             result)
           (catch Throwable e
             (doseq [k @written-keys] (reset! (atoms k) (old-values k)))
             (throw e))
           (finally
             (doseq [[k object] atoms] (add-watch object k (get-in watches [k k]))))))))

(defn- object-description?
  "Returns whether `e` is the cause that names the object of a refusal, which Clojure's lacks."
  [e]
  (and (= IllegalStateException (class e))
       (nil? (ex-cause e))
       (re-matches #"Invalid reference state: the validator of \"object/\d+\" refused the value" (str (ex-message e)))))

(defn- describe-exception [e]
  (when (and e (not (object-description? e)))
    [(class e) (ex-message e) (ex-data e) (describe-exception (ex-cause e))]))

(defn- run-program
  "Returns the outcomes, the final state and an atom of the watch events. Calls `before-statement`
  with each statement's index."
  [statements new-atom new-ref before-statement]
  (let [objects {:a (new-atom 1) :b (new-atom 2) :x (new-ref 3) :y (new-ref 4) :z (new-ref 5)}
        refs (mapv new-ref (range ref-count))
        events (atom {})]
    (doseq [[k object] objects]
      (add-watch object k #(swap! events update %1 (fnil conj []) [%3 %4])))
    {:outcomes (vec (map-indexed (fn [index statement]
                                   (before-statement index)
                                   (try [:returned (statement (assoc objects :refs refs :captured 3))]
                                        (catch Throwable e [:threw (describe-exception e)])))
                                 statements))
     :state (mapv (juxt deref meta) (concat (vals objects) refs))
     :events events}))

(defn- compare-program [seed before-statement]
  (let [program (generate-program seed)
        expected (run-program (map make-atoms-transactional
                                   (compile-statements program {'transact `dosync
                                                                'compare-and-set `compare-and-set-by-equality!}))
                              atom ref identity)
        actual (run-program (compile-statements program {'transact `ls/dosync
                                                         'compare-and-set `compare-and-set!})
                            create-atom create-ref before-statement)]
    (doseq [[statement expected-outcome actual-outcome]
            (take 1 (remove (fn [[_ expected-outcome actual-outcome]]
                              (= expected-outcome actual-outcome))
                            (map vector program (:outcomes expected) (:outcomes actual))))]
      (is (= expected-outcome actual-outcome) (pr-str "seed" seed statement)))
    (when (is (= (:state expected) (:state actual)) (str "seed " seed))
      (wait-until #(= @(:events expected) @(:events actual)))
      (is (= @(:events expected) @(:events actual)) (str "seed " seed)))
    (map first (:outcomes expected))))

(def ^:private program-count (Long/getLong "lockstep.differential.programs" 12))

(deftest programs-match-clojure
  (let [outcome-kinds (frequencies (mapcat #(compare-program % identity) (range program-count)))]
    (is (< 0 (:threw outcome-kinds) (:returned outcome-kinds)))))

(deftest programs-match-clojure-while-servers-are-killed
  (let [^TestCluster cluster fixture/cluster]
    (doseq [seed (range 1000 (+ 1000 (quot program-count 4)))
            :let [node-id (int (mod seed 3))
                  killed (promise)]]
      ;; The kill runs concurrently with the statement, so that it can hit a request in flight.
      (compare-program seed #(when (= % (mod (* 7 seed) statement-count))
                               (deliver killed (future (.kill cluster node-id)))))
      @@killed
      (.restart cluster node-id)
      (.awaitHealthy cluster))))
