(ns lockstep.objects.atom-test
  (:require [clojure.pprint :as pprint]
            [clojure.string :as string]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture
             :refer [catch-error-type catch-exception client create-atom create-ref generate-name
                     wait-until]])
  (:import (java.io IOException)
           (lockstep.testing TestCluster)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(deftest swap-without-result
  (let [a (create-atom 1)]
    (is (= [nil nil nil] [(ls/swap-void! a + 2) @(ls/swap-void-async! a inc)
                          (ls/dosync (ls/swap-void! a inc))]))
    (is (= 5 @a))))

(deftest core-functions
  (let [a (create-atom 1)]
    (is (= [2 4 9 19] [(swap! a inc) (swap! a + 2) (swap! a + 2 3) (swap! a + 1 2 3 4)]))
    (is (= [[19 20] [20 30]] [(swap-vals! a inc) (swap-vals! a + 1 2 3 4)]))
    (is (= {:a [1]} (reset! a {:a [1]})))
    (is (= [false true] [(compare-and-set! a {:a [2]} 0) (compare-and-set! a {:a '(1)} 5)]))
    (is (= [5 nil] (reset-vals! a nil)))
    (is (nil? @a))))

(deftest creation-attaches-to-an-existing-object
  (let [object-name (generate-name)
        a (ls/atom client object-name 1 :validator pos? :meta {:owner :first})]
    (is (= a (ls/atom client object-name -5 :meta {:owner :second}) (ls/atom client object-name)))
    (is (= [1 {:owner :first}] [@a (meta a)]))
    (is (false? (ls/create! a 7)))
    (is (thrown-with-msg? IllegalArgumentException #"belongs to atom" (ls/ref client object-name 0)))
    (is (= :lockstep/not-found (catch-error-type @(ls/ref client object-name))))))

(deftest deletion
  (let [a (create-atom 1 :validator pos? :meta {:a 1})]
    (is (nil? (ls/delete! a)))
    (doseq [operation [deref meta ls/delete! #(swap! % inc) #(reset! % 1) #(add-watch % :k vector)]]
      (is (= :lockstep/not-found (catch-error-type (operation a)))))
    (is (true? (ls/create! a -1)))
    (is (= [-1 nil nil] [@a (meta a) (get-validator a)]))))

(deftest name-returns-the-name-of-a-handle
  (with-open [client (fixture/connect)]
    (let [topic (lsa/topic client "named-topic" {:partitions 2})
          handles [(ls/atom client "named/atom" nil) (ls/ref client "{tag}ref") (lsa/chan client "named-channel")
                   topic (lsa/subscribe topic "billing")]
          expected ["named/atom" "{tag}ref" "named-channel" "named-topic" "named-topic/billing"]]
      (is (= expected (map name handles)))
      (is (every? nil? (map namespace handles)))
      (is (= expected (swap! (first handles) (fn [_] (mapv name handles))))))))

(deftest validators
  (is (thrown-with-msg? IllegalStateException #"Invalid reference state"
                        (create-atom -1 :validator pos?)))
  (let [limit 10
        a (create-atom 1 :validator #(< % limit))]
    (with-open [other-client (fixture/connect)]
      (is (thrown-with-msg? IllegalStateException #"Invalid reference state"
                            (swap! (ls/atom other-client (str (.getName ^lockstep.value.Handle a)))
                                   #(* % 10)))))
    (is (= [true false] (map (get-validator a) [9 10])))
    (is (thrown? IllegalStateException (set-validator! a even?)))
    (set-validator! a #(or (odd? %) (throw (IOException. "even"))))
    (let [e (catch-exception (reset! a 2))]
      (is (= [IllegalStateException IOException] [(class e) (class (ex-cause e))])))
    (set-validator! a nil)
    (is (= 12 (reset! a 12)))))

(defrecord Account [balance])

(deftest validator-sees-records-of-its-own-bundle
  (let [a (create-atom (->Account 1) :validator #(instance? Account %))]
    (is (= (->Account 2) (swap! a #(update % :balance inc))))
    (is (= (->Account 3) (reset! a (->Account 3))))
    (is (thrown? IllegalStateException (reset! a {:balance 4})))))

(deftest exceptions-keep-class-message-data-and-cause
  (let [a (create-atom 1)
        e (catch-exception (swap! a #(throw (ex-info "no" {:value %} (ArithmeticException. "why")))))]
    (is (= ["no" {:value 1} ArithmeticException "why"]
           [(ex-message e) (ex-data e) (class (ex-cause e)) (ex-message (ex-cause e))]))
    (is (thrown? ArithmeticException (swap! a / 0)))
    (is (= 1 @a))))

(deftest metadata
  (doseq [handle [(create-atom 0 :meta {:a 1}) (create-ref 0 :meta {:a 1})]]
    (is (= {:a 1 :b 2} (alter-meta! handle assoc :b 2) (meta handle)))
    (is (= {:c 3} (reset-meta! handle {:c 3}) (meta handle)))))

(deftest handles-are-values
  (let [inner (create-atom 1)
        outer (create-atom {:child inner})]
    (is (= {:child inner} @outer))
    (is (= 2 (swap! (:child @outer) inc)))
    (testing "an update function can read another object"
      (is (= 2 (swap! outer #(deref (:child %))))))))

(deftest printing-performs-no-io
  (let [closed (doto (fixture/connect) .close)
        handles [(ls/atom closed "a") (ls/ref closed "r")]]
    (is (= "[#lockstep/atom \"a\" #lockstep/ref \"r\"]"
           (pr-str handles)
           (string/trim (with-out-str (pprint/with-pprint-dispatch pprint/code-dispatch
                                        (pprint/pprint handles))))
           (string/trim (with-out-str (pprint/pprint handles)))))
    (is (= :lockstep/unavailable (catch-error-type @(first handles))))
    (is (= :lockstep/unavailable (catch-error-type (swap! (first handles) inc))))))

(deftest unshippable-functions-are-refused
  (let [a (create-atom 0)
        local (atom 0)]
    (is (= :lockstep/function-rejected (catch-error-type (swap! a #(+ % @local)))))
    (is (= :lockstep/function-rejected (catch-error-type (swap! a #(doto % println)))))
    (is (= :lockstep/function-rejected (catch-error-type (swap! a #(ls/dosync %)))))
    (is (= :lockstep/limit-exceeded (catch-error-type (swap! a #(iterate inc %)))))
    (is (= 0 @a))))

(deftest bad-arguments-name-the-cause
  (is (thrown-with-msg? IllegalArgumentException #":validater" (create-atom 0 :validater pos?)))
  (is (thrown-with-msg? IllegalArgumentException #"a string.*:a" (ls/atom client :a)))
  (is (thrown-with-msg? IllegalArgumentException #"ls/connect" (ls/atom nil "a")))
  (is (thrown-with-msg? IllegalArgumentException #":timeout" (fixture/connect {:timeout 1})))
  (is (thrown-with-msg? IllegalArgumentException #"HOST:PORT" (ls/connect "localhost"))))

(deftest asynchronous-forms
  (let [a @(ls/atom-async client (generate-name) [])
        results (mapv #(ls/swap-async! a conj %) (range 200))]
    (is (= (range 1 201) (map (comp count deref) results)))
    (is (= (range 200) @(ls/deref-async a)))
    (is (= 1 @(ls/reset-async! a 1)))
    (is (instance? ArithmeticException (ex-cause (catch-exception @(ls/swap-async! a / 0)))))
    (testing "a callback can block on another operation"
      (is (= 3 @(.thenApply (ls/swap-async! a inc)
                            (reify java.util.function.Function (apply [_ _] (swap! a inc)))))))))

(deftest concurrent-swaps-apply-once
  (let [a (create-atom 0)
        workers (mapv (fn [_] (future (mapv (fn [_] (swap! a inc)) (range 50)))) (range 8))]
    (is (= (range 1 401) (sort (mapcat deref workers))))))

(deftest watches
  (let [a (create-atom 0)
        events (atom [])]
    (swap! a inc)
    (is (= a (add-watch a :key (fn [& event] (swap! events conj event)))))
    (swap! a inc)
    (alter-meta! a assoc :ignored true)
    (compare-and-set! a :other 9)
    (reset! a 2)
    (ls/dosync (swap! a inc) (swap! a inc))
    (remove-watch a :key)
    (swap! a inc)
    (add-watch a :last (fn [& event] (swap! events conj event)))
    (is (wait-until #(= 3 (count @events))))
    (swap! a inc)
    (is (wait-until #(= 4 (count @events))))
    (is (= [[:key a 1 2] [:key a 2 2] [:key a 2 4] [:last a 5 6]] @events))))

(deftest watch-that-removes-itself-runs-once
  (let [a (create-atom 0)
        values (atom [])
        last-value (promise)]
    (add-watch a :once (fn [k handle _ value] (remove-watch handle k) (swap! values conj value)))
    (add-watch a :all (fn [_ _ _ value] (when (= 20 value) (deliver last-value value))))
    (run! deref (mapv (fn [_] (ls/swap-async! a inc)) (range 20)))
    (is (= 20 (deref last-value 30000 nil)))
    (is (wait-until #(seq @values)))
    (is (= [1] @values))))

(deftest watch-survives-a-failover
  (let [object-name (generate-name)
        a (ls/atom client object-name 0)
        ^TestCluster cluster fixture/cluster
        events (atom [])
        leader (.findLeader cluster object-name)]
    (add-watch a :key (fn [_ _ old-value new-value] (swap! events conj [old-value new-value])))
    (let [results (mapv (fn [_] (ls/swap-async! a inc)) (range 100))]
      (.kill cluster leader)
      (dotimes [_ 100] (swap! a inc))
      (run! deref results))
    (.restart cluster leader)
    (.awaitHealthy cluster)
    (is (wait-until #(= 200 (second (peek @events)))))
    (is (= (partition 2 1 (range 201)) @events))))

(deftest unknown-outcome-can-be-resolved
  (let [^TestCluster cluster fixture/cluster
        object-name (generate-name)
        stored (ls/atom client object-name 0)
        leader (.findLeader cluster object-name)
        followers (remove #{leader} (range 3))]
    (with-open [short-timeout-client (fixture/connect {:timeout-ms 2000})]
      (let [a (doto (ls/atom short-timeout-client object-name) (swap! inc))
            _ (run! #(.kill cluster (int %)) followers)
            e (catch-exception (swap! a inc))]
        (is (#{:lockstep/outcome-unknown :lockstep/unavailable} (:type (ex-data e))))
        (is (= :lockstep/unavailable (catch-error-type @a)))
        (run! #(.restart cluster (int %)) followers)
        (.awaitHealthy cluster)
        (let [outcome (if (= :lockstep/unavailable (:type (ex-data e)))
                        :lockstep/not-applied
                        (ls/resolve-outcome e))]
          (is (#{[2 2] [:lockstep/not-applied 1]} [outcome @stored])))))))

(deftest large-busy-values-behave-as-fresh-copies
  (let [padding (vec (range 5000))
        swap-often! (fn [handle] (dotimes [_ 8] (swap! handle update :count inc)))]
    (testing "after a write of the same size that decodes nothing"
      (let [handle (create-atom {:count 0 :padding padding})]
        (swap-often! handle)
        (reset! handle {:count 20 :padding padding})
        (is (= 21 (:count (swap! handle update :count inc))))))
    (testing "after a function changes an array in place and fails"
      (let [handle (create-atom {:count 0 :padding padding :array (long-array 1)})]
        (swap-often! handle)
        (is (thrown? ArithmeticException
                     (swap! handle #(do (aset ^longs (:array %) 0 7) (/ 1 (- (:count %) 8))))))
        (is (= [0] (vec (:array (swap! handle identity)))))))
    (testing "after a validator refuses a value"
      (let [handle (create-atom {:count 0 :padding padding} :validator #(< (:count %) 10))]
        (swap-often! handle)
        (is (thrown? IllegalStateException (swap! handle assoc :count 10)))
        (is (= 9 (:count (swap! handle update :count inc))))))))
