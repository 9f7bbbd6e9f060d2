(ns lockstep.objects.shipped-code-test
  "Cases in which a shipped call could differ silently from a local one. Each is equal or refused."
  (:require [clojure.core.protocols :as protocols]
            [clojure.edn :as edn]
            [clojure.test :refer [are deftest is testing use-fixtures]]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture
             :refer [catch-error-type catch-exception client create-atom create-ref generate-name]])
  (:import (java.io Writer)
           (java.time LocalDate)
           (java.util ArrayList HashMap)
           (lockstep.function CallEncoder)
           (lockstep.function.verifier BundleVerifier)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(defn- find-refusal
  "Returns the message with which swap! refuses `f`, if it also leaves the atom unchanged."
  [value f]
  (let [state (create-atom value)
        exception (catch-exception (swap! state f))]
    (when (and (= :lockstep/function-rejected (:type (ex-data exception))) (= value @state))
      (ex-message exception))))

(defmacro ^:private with-print-method [dispatch-value method & body]
  `(try (.addMethod ^clojure.lang.MultiFn print-method ~dispatch-value ~method)
        ~@body
        (finally (remove-method print-method ~dispatch-value))))

(defn- print-as [text] (fn [_ ^Writer writer] (.write writer ^String text)))

(defprotocol Secret)
(defrecord Password [text] Secret)
(defrecord Point [x y])

(doseq [other [clojure.lang.IRecord clojure.lang.IPersistentMap java.util.Map]]
  (prefer-method print-method (:on-interface Secret) other))

(derive ::derived-tag ::tagged)

(deftest print-methods-travel
  (doseq [[dispatch-value value] [[Point (->Point 1 2)]
                                  [LocalDate (LocalDate/of 2020 1 2)]
                                  [::tagged ^{:type ::tagged} [1]]
                                  [::tagged ^{:type ::derived-tag} [1]]
                                  [(:on-interface Secret) (->Password "text")]]]
    (with-print-method dispatch-value (print-as "custom")
      (are [f] (= "[custom]" (f [value]) (swap! (create-atom [value]) f))
        pr-str
        str
        #(with-out-str (print %))))))

(deftest print-methods-apply-to-their-own-calls-only
  (let [point (->Point 1 2)
        print-remotely #(swap! (create-atom point) pr-str)]
    (is (= "first" (with-print-method Point (print-as "first") (print-remotely))))
    (is (= "second" (with-print-method Point (print-as "second") (print-remotely))))
    (is (= (pr-str point) (print-remotely)))))

(deftest a-print-method-that-is-not-shipped-refuses-only-its-values
  (with-print-method Point (fn [point _] (spit "point.log" point))
    (is (re-find #"print-method for .*Point.*spit" (find-refusal (->Point 1 2) pr-str)))
    (is (= "[1]" (swap! (create-atom [1]) pr-str))))
  (with-print-method Point (print-as "custom")
    (is (re-find #"print-method for .*Point.*Use str"
                 (find-refusal [(->Point 1 2)] #(.toString ^Object %)))))
  (with-print-method java.time.temporal.Temporal (print-as "custom")
    (is (re-find #"Temporal.*LocalDate" (find-refusal (LocalDate/of 2020 1 2) pr-str)))))

(deftest built-in-printing-matches
  (let [handle (create-atom 1)]
    (is (= (pr-str [handle]) (swap! (create-atom [handle]) pr-str))))
  (binding [*print-dup* true]
    (is (= (pr-str (sorted-set 1)) (swap! (create-atom (sorted-set 1)) pr-str)))))

(defrecord Interval [start end])

(deftest extensions-of-built-in-protocols-are-refused
  (let [originals (mapv (juxt identity deref) [#'protocols/CollReduce #'Inst])]
    (try
      (extend-type Interval
        protocols/CollReduce
        (coll-reduce
          ([interval f] (reduce f (range (:start interval) (:end interval))))
          ([interval f initial] (reduce f initial (range (:start interval) (:end interval)))))
        Inst
        (inst-ms* [interval] (:start interval)))
      (is (= [1 2] (into [] (->Interval 1 3))))
      (are [pattern f] (re-find pattern (find-refusal (->Interval 1 3) f))
        #"CollReduce for .*Interval.*inside the defrecord" #(into [] %)
        #"CollReduce for .*Interval" frequencies
        #"Inst for .*Interval" inst-ms)
      (is (= [true false] (swap! (create-atom [(->Interval 1 3) (->Point 1 2)]) #(mapv inst? %))))
      (is (= [[:x 1] [:y 2]] (swap! (create-atom (->Point 1 2)) #(into [] %))))
      (finally
        (doseq [[protocol original] originals]
          (-reset-methods (alter-var-root protocol (constantly original))))))))

(deftest a-call-of-built-ins-ships-only-the-locale-and-record-layouts
  (doseq [[f locale-definitions] {inc [] str [lockstep.function.Bundle$LocaleDefinition]}
          :let [call (.encode (CallEncoder. (BundleVerifier.) nil) (object-array [f]))
                ^lockstep.function.Bundle bundle (.decode lockstep.function.Bundle/CODEC (.bundle call))]]
    (is (= (conj locale-definitions lockstep.function.Bundle$RecordLayoutsDefinition)
           (map class (.definitions bundle))))))

(deftest changes-to-captured-objects-are-refused
  (let [numbers (long-array [1 2])
        items (ArrayList.)
        index (HashMap.)]
    (are [f] (re-find #"Modifying a captured array" (find-refusal 5 f))
      #(aset numbers 0 (long %))
      #(.add items %)
      #(.put index :key %))
    (is (= :lockstep/function-rejected
           (catch-error-type (swap! (create-atom 5) #(.add ^ArrayList %2 %1) items))))
    (is (= 7 (swap! (create-atom 5) #(+ % (aget numbers 1)))))
    (is (= [5 2] (vec (swap! (create-atom 5) #(doto (aclone numbers) (aset 0 (long %)))))))))

(deftest compare-and-set-matches-a-value-that-was-read
  (doseq [value [{:bytes (byte-array [1])} [Double/NaN] #"pattern" (int 3)]
          :let [state (create-atom value)]]
    (is (false? (compare-and-set! state {:bytes (byte-array [2])} :new)))
    (is (false? (compare-and-set! state inc :new)))
    (is (true? (compare-and-set! state @state :new))))
  (is (true? (compare-and-set! (create-atom (int 3)) 3 :new)))
  (is (false? (compare-and-set! (create-atom 3) 3.0 :new))))

(deftest a-transaction-can-build-a-validator-from-combinators
  (are [validator] (let [object-name (generate-name)
                         created (ls/dosync (ls/ref client object-name 1 :validator validator))]
                     (and (= 2 (ls/dosync (ref-set created 2)))
                          (instance? IllegalStateException
                                     (catch-exception (ls/dosync (ref-set created -5))))))
    (comp not neg? inc)
    (complement neg?)
    (partial < 0)
    (partial < -2 -1 0)
    (partial < -4 -3 -2 -1 0)
    (every-pred pos?)
    (every-pred number? integer? some? #(pos? %))
    (some-fn nil? pos?)
    (fnil pos? nil)
    (comp (partial every? true?) (juxt pos? number? some? (constantly true)))
    (memoize pos?))
  (let [numbers (create-ref nil)]
    (ls/dosync (ref-set numbers (sorted-set-by (comparator (complement <=)) 1 2)))
    (is (= [3 2 1] (vec (conj @numbers 3))))))

(def fibonacci (memoize (fn [n] (if (< n 2) n (+ (fibonacci (- n 1)) (fibonacci (- n 2)))))))

(deftest a-memoized-recursion-keeps-its-complexity
  (is (= (fibonacci 90) (swap! (create-atom 90) fibonacci))))

(deftest the-edn-reader-is-metered
  (testing "an error is the reader's own"
    (is (= (ex-message (catch-exception (edn/read-string "#=(+ 1 2)")))
           (ex-message (catch-exception (swap! (create-atom "#=(+ 1 2)") edn/read-string))))))
  (doseq [character [\9 \[]]
    (is (= :lockstep/limit-exceeded
           (catch-error-type
            (swap! (create-atom (.repeat (str character) 1000000)) edn/read-string))))))

(deftest protocol-selects-the-same-of-two-unrelated-interfaces
  ;; Clojure selects by the identity hashes of the classes, so each pair is a separate trial.
  (let [interfaces [clojure.lang.IRecord clojure.lang.IPersistentMap clojure.lang.IHashEq clojure.lang.IObj
                    clojure.lang.IKeywordLookup java.util.Map java.io.Serializable]]
    (doseq [[first-interface & others] (take-while next (iterate rest interfaces))
            second-interface others]
      (let [get-kind (binding [*ns* (the-ns 'lockstep.objects.shipped-code-test)]
                       (let [protocol (gensym "Kind")
                             method (gensym "get-kind")]
                         (eval `(do (defprotocol ~protocol (~method [value#]))
                                    (extend-protocol ~protocol
                                      ~(symbol (.getName ^Class first-interface)) (~method [_#] :first)
                                      ~(symbol (.getName ^Class second-interface)) (~method [_#] :second))
                                    (fn [value#] (~method value#))))))]
        (is (= (get-kind (->Point 1 2)) (swap! (create-atom (->Point 1 2)) get-kind)))))))
