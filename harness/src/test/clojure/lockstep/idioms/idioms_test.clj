(ns lockstep.idioms.idioms-test
  "Runs idiomatic programs on plain Clojure and on a cluster, and compares their results.

  The files in programs/ have no ns form. Each is loaded into two namespaces, which differ only in
  `dosync` and in the functions that create atoms, refs and channels."
  (:require [clojure.core.async :as a]
            [clojure.string :as string]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture]))

(set! *warn-on-reflection* true)

(defn- restore-print-methods
  "Removes the methods that the programs add, which later tests in this JVM would ship."
  [run-tests]
  (let [original-methods (methods print-method)]
    (try (run-tests)
         (finally (run! #(remove-method print-method %)
                        (remove #(contains? original-methods %) (keys (methods print-method))))))))

(use-fixtures :once fixture/with-client restore-print-methods)

(def ^:private program-timeout-ms 60000)

(def ^:private expected-refusals
  "The programs that rely on a difference that docs/clojure.md lists, and the error of each."
  {'registry-of-functions #"functions and Vars cannot be stored.*:lockstep/function-rejected"})

(defn- generate-name [] (str (random-uuid)))

(def ^:private local-environment
  {'dosync #'dosync
   'make-atom atom
   'make-ref ref
   'make-chan a/chan
   'make-promise-chan a/promise-chan})

(def ^:private cluster-environment
  {'dosync #'ls/dosync
   'make-atom (fn [& arguments] (apply ls/atom fixture/client (generate-name) arguments))
   'make-ref (fn [& arguments] (apply ls/ref fixture/client (generate-name) arguments))
   'make-chan (fn [& arguments] (lsa/auto-ack (apply lsa/chan fixture/client (generate-name) arguments)))
   'make-promise-chan (fn [] (lsa/promise-chan fixture/client (generate-name)))})

(defmacro defprogram [program-name & body]
  `(defn ~(vary-meta program-name assoc ::program true) [] ~@body))

(defn object-description?
  "Returns whether `exception` is the cause that names the object of a refusal, which Clojure's lacks."
  [exception]
  (and (= IllegalStateException (class exception))
       (nil? (ex-cause exception))
       (re-matches #"Invalid reference state: the validator of \"[^\"]+\" refused the value" (str (ex-message exception)))))

(defn describe-exception [exception]
  (when (and exception (not (object-description? exception)))
    [(class exception) (ex-message exception) (ex-data exception) (describe-exception (ex-cause exception))]))

(defmacro catching
  "Returns the value of `body`, or a description of what it throws."
  [& body]
  `(try ~@body (catch Throwable exception# (describe-exception exception#))))

(defn- load-programs
  "Loads programs/`subject` into the new namespace `namespace-name`. Returns its programs by name."
  [subject namespace-name environment]
  (binding [*ns* (create-ns namespace-name)]
    (refer-clojure :exclude '[dosync])
    (refer 'lockstep.idioms.idioms-test :only '[defprogram catching])
    (require '[clojure.core.async :as a] '[clojure.edn :as edn] '[clojure.math :as math]
             '[clojure.set :as set] '[clojure.string :as str] '[clojure.walk :as walk])
    (doseq [[binding-name value] environment]
      (if (var? value)
        (.refer ^clojure.lang.Namespace *ns* binding-name value)
        (intern *ns* binding-name value)))
    (load (str "/lockstep/idioms/programs/" subject))
    (into (sorted-map) (filter (comp ::program meta val)) (ns-publics *ns*))))

(defn- run-program
  "Returns the printed result, which shows types and order too, without the namespace's name."
  [program]
  (let [result (future (try (pr-str (program))
                            (catch Throwable exception
                              (str "uncaught " (pr-str (describe-exception exception))))))]
    (string/replace (deref result program-timeout-ms "uncaught timeout") (str (:ns (meta program))) "")))

(defn- compare-programs [subject minimum-program-count]
  (let [local-programs (load-programs subject (gensym "local") local-environment)
        cluster-programs (load-programs subject (gensym "cluster") cluster-environment)]
    (is (<= minimum-program-count (count local-programs)))
    (doseq [[program-name local-program] local-programs
            :let [expected (run-program local-program)]]
      (is (not (string/starts-with? expected "uncaught")) (str program-name))
      (if-let [refusal (expected-refusals program-name)]
        (is (re-find refusal (run-program (cluster-programs program-name))))
        (is (= expected (run-program (cluster-programs program-name))) (str program-name))))))

(deftest atom-programs-match-clojure (compare-programs "atoms" 47))

(deftest ref-programs-match-clojure (compare-programs "refs" 27))

(deftest channel-programs-match-core-async (compare-programs "channels" 42))
