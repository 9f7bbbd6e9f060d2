(ns lockstep.objects.validator-test
  "What a stored validator shares with the call that it checks."
  (:require [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture :refer [create-atom]]))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(def ^:dynamic *capacity* 1000)

(defn- within-capacity? [loads] (every? #(<= % *capacity*) loads))

(deftest validator-keeps-the-bindings-from-when-it-was-set
  (let [created (binding [*capacity* 10] (create-atom [0] :validator within-capacity?))
        replaced (create-atom [0])]
    (ls/dosync (binding [*capacity* 10] (set-validator! replaced within-capacity?)))
    (doseq [target [created replaced]]
      (is (thrown? IllegalStateException (binding [*capacity* 10] (reset! target [500]))))
      (is (thrown? IllegalStateException (reset! target [500])))
      (is (= [10] (reset! target [10]))))))

(deftest validator-keeps-its-math-context
  (let [target (with-precision 2 (create-atom 1M :validator #(< (/ % 3M) 1M)))]
    (is (= 2M (reset! target 2M)))))

(deftest bindings-of-a-call-and-a-validator-with-the-same-code-stay-separate
  (let [target (create-atom [1])
        run-step (fn [divisor]
                   (ls/dosync (if divisor
                                (swap! target (partial map (fn [_] (quot *capacity* divisor))))
                                (set-validator! target within-capacity?))))]
    (binding [*capacity* 10] (run-step nil))
    (is (= [8] (binding [*capacity* 80] (run-step 10))))
    (run-step nil)
    (is (thrown? IllegalStateException (binding [*capacity* 5000] (run-step 1))))))

(defrecord Shortage [amount])

(deftest catch-receives-the-records-in-the-exception-of-a-validator
  (let [stock (create-atom 1 :validator #(or (nat-int? %)
                                             (throw (ex-info "short" {:cause (->Shortage %)}))))]
    (is (true? (ls/dosync (try (swap! stock - 5)
                               (catch clojure.lang.ExceptionInfo e
                                 (= (->Shortage -4) (:cause (ex-data e))))))))))

(def ^:dynamic *request* nil)

(deftest validator-stores-only-the-bindings-that-it-can-read
  (doseq [validator [vector? within-capacity? (fn [loads] (some #(within-capacity? [%]) loads))]]
    (let [target (create-atom [0])]
      (ls/dosync (binding [*request* (atom :unencodable) *capacity* 10]
                   (set-validator! target validator)))
      (is (= (= vector? validator) (boolean ((get-validator target) [500])))))))

(deftest lazy-exception-data-sees-the-bindings-of-the-caller
  (let [loads (create-atom [5 50])
        refuse-loads #(throw (ex-info "too heavy" {:loads (for [load % :when (> load *capacity*)] load)}))]
    (is (= {:loads [50]}
           (binding [*capacity* 10] (ex-data (fixture/catch-exception (swap! loads refuse-loads))))))))

(deftest exception-of-a-validator-is-caught-although-its-lazy-data-throws
  (let [stock (create-atom 1 :validator #(or (pos? %) (throw (ex-info "empty" {:shares (map / [%])}))))]
    (is (= (->Shortage 0)
           (ls/dosync (try (swap! stock dec)
                           (catch clojure.lang.ExceptionInfo _ (->Shortage 0))))))))

(deftest catch-receives-the-records-beside-data-that-has-no-encoding
  (doseq [create-detail [(fn [] nat-int?) (fn [] Shortage) (fn [] (range)) (fn [] (map / [0]))]
          :let [stock (create-atom 1 :validator #(or (nat-int? %)
                                                     (throw (ex-info "short" {:cause [(->Shortage %) (create-detail)]
                                                                              :type Shortage}))))]]
    (is (= [true true]
           (ls/dosync (try (swap! stock - 5)
                           (catch clojure.lang.ExceptionInfo e
                             [(= (->Shortage -4) (first (:cause (ex-data e))))
                              (= Shortage (:type (ex-data e)))])))))))

(deftest lazy-exception-data-sees-the-bindings-of-the-validator
  (binding [*capacity* 10]
    (let [loads (create-atom [5] :validator (fn [loads]
                                              (or (within-capacity? loads)
                                                  (throw (ex-info "too heavy" {:loads (filter #(> % *capacity*) loads)
                                                                               :indexes (range)})))))]
      (is (= [50] (:loads (ex-data (fixture/catch-exception (reset! loads [5 50]))))))
      (is (= [50] (ls/dosync (try (reset! loads [5 50])
                                  (catch clojure.lang.ExceptionInfo e (:loads (ex-data e))))))))))

(defrecord Order [quantity])

(deftest validator-prints-with-its-own-print-methods
  (defmethod print-method Order [order ^java.io.Writer writer] (.write writer (str "#" (:quantity order))))
  (try
    (let [order (create-atom (->Order 1) :validator #(= 2 (count (pr-str %))))]
      (is (= (->Order 2) (reset! order (->Order 2))))
      (is (= (->Order 3) (swap! order update :quantity inc)))
      (is (thrown-with-msg? IllegalStateException #"Invalid reference state" (reset! order (->Order 10)))))
    (finally (remove-method print-method Order))))

(deftest an-existing-object-without-a-validator-gets-the-given-one
  (doseq [open-object [ls/atom ls/ref]]
    (let [object-name (fixture/generate-name)
          stock (open-object fixture/client object-name 1)]
      (is (thrown? IllegalStateException (open-object fixture/client object-name 2 :validator even?)))
      (is (nil? (get-validator stock)))
      (is (false? (ls/create! stock -2 :validator pos?)))
      (open-object fixture/client object-name -2 :validator neg?)
      (is (= [1 true false] (cons @stock (map (get-validator stock) [1 -1])))))))

(deftest a-validator-keeps-the-locale-with-which-it-was-set
  (let [codes (fixture/call-in-turkish
               #(fixture/create-atom [] :validator (fn [codes] (not-any? #{"\u0131"} (map (fn [^String code] (.toLowerCase code)) codes)))))]
    (is (thrown? IllegalStateException (swap! codes conj "I")))
    (is (= ["i"] (swap! codes (fn [_] (map (fn [^String code] (.toLowerCase code)) ["I"])))))))

(defrecord Closed [reason])

(defn- closed? [state] (instance? Closed state))

(deftest validator-reads-other-objects-with-its-own-classes
  (let [state (fixture/create-ref (->Closed "flood"))
        depot (create-atom (->Closed "flood") :meta {:state (->Closed "flood")})]
    (doseq [read-state [(fn [] @state)
                        (fn [] (ensure state))
                        (fn [] (:state (meta depot)))
                        (fn [] (swap! depot identity))
                        (fn [] (first (reset-vals! depot (->Closed "fire"))))
                        (fn [] (swap! depot #(if (closed? %) % :open)))]]
      (let [stock (fixture/create-ref 0 :validator #(or (zero? %) (not (closed? (read-state)))))]
        (is (thrown-with-msg? IllegalStateException #"Invalid reference state"
                              (ls/dosync (alter stock + 5))))
        (is (zero? @stock))))))

(deftest validator-reads-the-record-that-the-transaction-has-written
  (let [state (fixture/create-ref :open)
        stock (create-atom 0 :validator #(or (zero? %) (not (closed? @state))))]
    (is (= [1 :refused]
           (ls/dosync [(swap! stock inc)
                       (do (ref-set state (->Closed "flood"))
                           (try (swap! stock inc) (catch IllegalStateException _ :refused)))])))))

(deftest transaction-reads-the-record-that-a-validator-has-written
  (let [depot (create-atom :open)
        stock (create-atom 1 :validator #(or (pos? %) (reset! depot (->Closed "empty"))))]
    (is (true? (ls/dosync (swap! stock dec) (closed? @depot))))))

(deftest stored-comparator-reads-other-objects-with-its-own-classes
  (let [state (create-atom (->Closed "flood"))
        counts (create-atom (sorted-set-by #(if (closed? @state) (compare %2 %1) (compare %1 %2))))]
    (is (= [2 1] (swap! counts #(vec (conj % 1 2)))))))

(defprotocol Perishable
  (get-shelf-days [load]))

(deftest validator-recognizes-a-record-that-was-defined-after-it
  (let [tested (create-atom nil :validator #(not (instance? lockstep.objects.validator_test.Perishable %)))
        called (create-atom nil :validator #(or (nil? %) (pos? (get-shelf-days %))))
        fruit (binding [*ns* (the-ns 'lockstep.objects.validator-test)]
                (eval '(do (defrecord Fruit [days] Perishable (get-shelf-days [_] days))
                           (->Fruit 3))))]
    (is (thrown-with-msg? IllegalStateException #"Invalid reference state" (reset! tested fruit)))
    (is (thrown-with-msg? clojure.lang.ExceptionInfo #"store that again" (reset! called fruit)))
    (is (= [nil nil] [@tested @called]))))

(deftest write-of-a-validated-atom-leaves-its-sequence-lazy
  (let [offset (fixture/create-ref 1)
        counts (create-atom [1 2] :validator #(sequential? %))
        divisors (create-atom '(1 2 0) :validator #(sequential? %))]
    (is (= [11 12] (ls/dosync (swap! counts #(map (fn [n] (+ n @offset)) %))
                              (ref-set offset 10)
                              (vec @counts))))
    (is (= [2 1] (ls/dosync (swap! divisors #(map (fn [n] (/ 2 n)) %))
                            (swap! divisors #(vec (take 2 %))))))))

(deftest commit-does-not-validate-an-immutable-value-again
  (let [limit (fixture/create-ref 100)
        stock (create-atom {:amount 0} :validator #(< (:amount %) @limit))
        shortages (mapv ->Shortage (range 2000))]
    (reset! stock {:amount 0 :shortages shortages})
    (is (= 99 (ls/dosync (dotimes [amount 100] (swap! stock assoc :amount amount))
                         (ref-set limit 50)
                         (:amount @stock))))))

(deftest refused-write-keeps-the-identity-of-an-immutable-value
  (let [stock (create-atom (->Shortage 1) :validator #(pos? (:amount %)))]
    (is (true? (ls/dosync (let [previous @stock]
                            (try (swap! stock assoc :amount 0) (catch IllegalStateException _))
                            (identical? previous @stock)))))))
