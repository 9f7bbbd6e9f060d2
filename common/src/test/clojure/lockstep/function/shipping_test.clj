(ns lockstep.function.shipping-test
  (:require [clojure.java.io :as io]
            [clojure.test :refer [deftest is testing]]
            [lockstep.function.corpus :as corpus]
            [lockstep.function.support :refer [client-codec encode-call get-bundle-id run-shipped swap-bytes]])
  (:import (clojure.lang ArityException)
           (lockstep.function Bundle CapturedCall TestServer)
           (lockstep.function.verifier VerificationException)
           (lockstep.value MissingClassError TestHandles UnencodableValueException ValueLimitException)
           (lockstep.wire MalformedDataException)))

(set! *warn-on-reflection* true)

(defn- evaluate-here [form]
  (binding [*ns* (the-ns 'lockstep.function.shipping-test)]
    (eval form)))

(deftest shipped-functions-match-local-execution
  (doseq [[case-name f state & arguments] (corpus/create-cases)]
    (testing case-name
      (is (= (apply f state arguments) (apply run-shipped f state arguments))))))

(defn- ships-only-layouts-and-locale? [^CapturedCall call]
  (let [^Bundle bundle (.decode Bundle/CODEC (.bundle call))]
    (and (empty? (.classes bundle))
         (= [lockstep.function.Bundle$RecordLayoutsDefinition]
            (remove #{lockstep.function.Bundle$LocaleDefinition} (map class (.definitions bundle)))))))

(deftest built-in-calls-ship-no-code
  (is (nil? (get-bundle-id 1 {:k "text"})))
  (is (ships-only-layouts-and-locale? (encode-call inc)))
  (is (= (get-bundle-id inc) (get-bundle-id update :k + 1 (corpus/->Point 1 2) (sorted-set-by > 1)))))

(deftest allowed-core-functions-travel-by-name
  ;; The first four carry the hierarchy, and the last two are closures that comp created.
  (let [shipped-names '#{isa? parents ancestors descendants not-any? not-every?}
        calls (for [namespace '[clojure.core clojure.math clojure.set clojure.string clojure.walk]
                    [symbol var] (ns-publics namespace)
                    :when (and (fn? @var) (not (:macro (meta var))) (not (shipped-names symbol)))
                    :let [call (try (encode-call var @var) (catch VerificationException _ nil))]
                    :when call]
                [var call])]
    (is (< 400 (count calls)))
    (doseq [[var ^CapturedCall call] calls]
      (is (ships-only-layouts-and-locale? call) var)
      (is (= [var @var] (seq (.values (.decodeCall (TestServer/linkCall call) (.payload (.call call))))))))))

(deftest a-missing-to-string-is-an-error
  (is (thrown-with-msg? MissingClassError #"toString needs the class .*Money" (run-shipped str (corpus/->Money 5))))
  (is (= "$0.05" (run-shipped #(when (instance? lockstep.function.corpus.Money %) (str %)) (corpus/->Money 5)))))

(deftest captured-values-do-not-change-the-bundle
  (let [create-adder (fn [n] #(+ % n))]
    (is (identical? (.bundle (encode-call (create-adder 1))) (.bundle (encode-call (create-adder 2)))))
    (is (= 12 (run-shipped (create-adder 2) 10)))))

(deftest redefinition-invalidates-the-bundle
  (let [original-id (get-bundle-id corpus/compute-total)]
    (with-redefs [corpus/tax-rate 1]
      (is (= 160 (run-shipped corpus/compute-total {:tyre 1}))))
    (is (= original-id (get-bundle-id corpus/compute-total))))
  (let [f #(rand-int %)]
    (encode-call f)
    (with-redefs [rand-int (constantly -4)]
      (is (= -4 (run-shipped f 10))))))

(defmulti convert-unit identity)
(defprotocol Sized (get-size [x]))

(deftest extension-invalidates-the-bundle
  (let [convert #(convert-unit %)
        measure #(get-size %)]
    (is (thrown-with-msg? IllegalArgumentException #"No method in multimethod" (run-shipped convert :km)))
    (defmethod convert-unit :km [_] 1000)
    (is (= 1000 (run-shipped convert :km)))
    (is (thrown-with-msg? IllegalArgumentException #"No implementation" (run-shipped measure "ab")))
    (extend-protocol Sized String (get-size [text] (count text)))
    (is (= 2 (run-shipped measure "ab")))
    (is (= 7 (run-shipped measure (evaluate-here '(do (defrecord Box [n] Sized (get-size [_] n)) (->Box 7))))))))

(def mutable-table (long-array 1))

(deftest mutable-data-is-tracked-on-both-sides
  (let [read-table (fn [_] (aget ^longs mutable-table 0))]
    (is (= 0 (run-shipped read-table nil)))
    (aset ^longs mutable-table 0 5)
    (is (= 5 (run-shipped read-table nil))))
  (let [call (encode-call #(aset ^longs mutable-table 0 9))
        linked (TestServer/linkCall call)]
    (is (not (.isDataModified linked)))
    ((first (.values (.decodeCall linked (.payload (.call call))))))
    (is (.isDataModified linked))))

(def ^:dynamic *pricing* identity)

(deftest dynamic-bindings-travel
  (is (= 10 (run-shipped corpus/apply-discount 10)))
  (binding [corpus/*discount* 3
            *pricing* corpus/apply-discount]
    (is (= 7 (run-shipped corpus/apply-discount 10)))
    (is (= 7 (run-shipped #(*pricing* %) 10))))
  (is (= 0.33M (with-precision 2 (run-shipped / 1M 3))))
  (is (= "[1 ...]" (binding [*print-length* 1] (run-shipped pr-str [1 2])))))

(deftest record-versions-coexist
  (let [version-1 (evaluate-here '(do (defrecord Parcel [id weight]) (->Parcel 1 2)))
        state (.encode client-codec version-1)
        describe (evaluate-here '(do (defrecord Parcel [id zone]) (fn [^Parcel p] (assoc p :seen (.-zone p)))))
        result (.decode client-codec (swap-bytes state describe))]
    (is (record? result))
    (is (= [[:id 1] [:zone nil] [:weight 2] [:seen nil]] (seq result)))))

(def local-counter (atom 0))
(defn count-call [x] (swap! local-counter inc) x)
(def count-once (let [counter (atom 0)] #(+ % (swap! counter inc))))
(defn log-value [x] (spit "log" x))
(deftype Cell [^:unsynchronized-mutable content])

(deftest unshippable-values-report-their-path
  (is (thrown-with-msg? UnencodableValueException
                        #"/count-call -> #'.*/local-counter -> cannot encode clojure.lang.Atom"
                        (encode-call #(count-call %))))
  (is (thrown-with-msg? UnencodableValueException #"/count-once -> captured local counter -> cannot encode"
                        (encode-call #(count-once %))))
  (is (thrown-with-msg? UnencodableValueException #"^captured local my-config -> key :out -> cannot encode"
                        (let [my-config {:out (java.io.StringWriter.)}] (encode-call #(:out my-config)))))
  (is (thrown-with-msg? UnencodableValueException #"field content is mutable" (encode-call (->Cell 1))))
  (is (thrown-with-msg? VerificationException #"(?s)spit.*log-value|log-value.*spit"
                        (encode-call #(log-value %))))
  (is (thrown? VerificationException (encode-call slurp)))
  (is (thrown-with-msg? ValueLimitException #"infinite" (encode-call (range)))))

(deftest arity-errors-name-the-function
  (is (thrown-with-msg? ArityException #"passed to: lockstep.function.corpus/compute-total"
                        (run-shipped corpus/compute-total 1 2))))

(def hub (TestHandles/createAtom "hub"))
(def depots (mapv #(TestHandles/createAtom (str "depot/" %)) (range 17)))
(def client TestHandles/INSTANCE)

(deftest handles-are-reported
  (let [pair (mapv #(TestHandles/createAtom %) ["a" "b"])
        f (fn [_] [pair hub (depots 3) (some? client)])
        call (encode-call f)]
    (is (= (conj pair hub) (.handles call)))
    (is (= [(first depots)] (.unlistedHandles call)))
    (is (= [client] (.stores call)))
    (is (= (f nil) (run-shipped f nil)))))

(deftest closures-created-on-the-server-can-be-encoded
  (let [call (encode-call (fn [limit] (fn [x] (< x limit))) pos?)
        linked (TestServer/linkCall call)
        [create-validator built-in] (.values (.decodeCall linked (.payload (.call call))))
        payload (.encodeCall linked (object-array [(create-validator 5) built-in]) nil)
        [validator decoded-built-in] (.values (.decodeCall (TestServer/linkCall call) payload))]
    (is (= [true false] (map validator [4 5])))
    (is (identical? pos? decoded-built-in))))

(deftest stored-comparators-work-on-the-client
  (let [sorted (run-shipped #(into (sorted-set-by (fn [a b] (compare b a))) %) [1 3])]
    (is (= [3 2 1] (seq (conj sorted 2))))))

(defn- mutate-bytes ^bytes [^java.util.Random random ^bytes original]
  (doto (aclone original)
    (aset (.nextInt random (alength original)) (unchecked-byte (.nextInt random)))))

(deftest mutated-payloads-fail-cleanly
  (let [random (java.util.Random. 1)
        outcomes (for [[_ f _ & arguments] (corpus/create-cases)
                       :let [^CapturedCall call (apply encode-call f arguments)
                             linked (TestServer/linkCall call)]
                       _ (range 300)]
                   (try (.decodeCall linked (mutate-bytes random (.payload (.call call))))
                        :decoded
                        (catch MalformedDataException _ :refused)
                        (catch VerificationException _ :refused)))]
    (is (= #{:decoded :refused} (set outcomes)))))

(deftest only-reachable-methods-ship
  (let [bundle ^Bundle (.decode Bundle/CODEC (.bundle (encode-call corpus/get-area)))
        class-names (set (map #(.name ^lockstep.function.Bundle$ShippedClass %) (.classes bundle)))]
    (is (class-names "lockstep.function.corpus.Square"))
    (is (not (class-names "lockstep.function.corpus.Point")))))

(defn- shares-decoded-call? [& values]
  (let [call ^CapturedCall (apply encode-call values)
        linked (TestServer/linkCall call)
        decode #(.decodeCall linked (aclone (.payload (.call call))))]
    (dotimes [_ 5000] (decode))
    (identical? (decode) (decode))))

(deftest repeated-calls-share-only-stateless-values
  (is (shares-decoded-call? inc))
  (is (shares-decoded-call? (fn [value key] (get value key)) {:a [1 "b"]}))
  (let [amount (System/nanoTime)]
    (doseq [argument [(long-array 1) (java.util.ArrayList.) (java.util.Date.) #"a" (fn [] amount)]]
      (is (not (shares-decoded-call? conj argument)) (str (class argument))))))

(deftest comparators-of-the-releases-still-order-elements
  ;; Each file holds two sorted sets. The first ranks zones with a multimethod, a protocol and a map
  ;; with record keys. The second descends, by a Java table that a record's constructor copies.
  (let [create-zone (binding [*ns* (create-ns 'released)]
                      (eval '(do (clojure.core/defrecord Zone [id]) ->Zone)))]
    (doseq [format-version [1 2]
            :let [resource (io/resource (str "lockstep/function/comparators-format-" format-version ".bin"))
                  encoded (with-open [input (io/input-stream resource)] (.readAllBytes input))
                  insert (fn [[zones numbers]]
                           [(map :id (conj zones (create-zone "south"))) (seq (conj numbers 2))])]]
      (is (= [["west" "south" "north"] [3 2 1]]
             (insert (.decode client-codec encoded))
             (.decode client-codec (swap-bytes encoded insert)))))))
