(ns lockstep.objects.comparator-binding-test
  "A stored comparator sees its caller's bindings of application Vars."
  (:require [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture :refer [create-atom]]))

(use-fixtures :once fixture/with-client)

(def ^:dynamic *direction* 1)
(def ^:dynamic *request* nil)
(def ^:dynamic *rank* :id)

(defrecord Zone [id])

(defn- create-numbers []
  (create-atom (sorted-set-by #(* *direction* (compare %1 %2)))))

(deftest a-set-that-was-stored-empty-sees-the-bindings-of-an-update
  (binding [*direction* -1]
    (is (= [2 1] (seq @(ls/swap-async! (create-numbers) #(conj % 1 2)))))
    (is (= [2 1] (seq (swap! (create-numbers) conj 1 2))))
    (is (= [2 1] (seq (conj @(create-numbers) 1 2))))
    (let [numbers (create-numbers)]
      (is (= [2 1] (seq (ls/dosync (swap! numbers conj 1 2))))))))

(deftest a-comparator-sees-the-bindings-of-a-shipped-function
  (is (= [2 1] (seq (swap! (create-numbers) #(binding [*direction* -1] (conj % 1 2)))))))

(deftest a-comparator-sees-the-root-outside-the-binding
  (is (= [1 2] (seq (swap! (binding [*direction* -1] (create-numbers)) conj 1 2)))))

(deftest a-call-omits-the-bindings-that-the-comparator-does-not-read
  (let [numbers (create-atom nil)]
    (swap! numbers (fn [_] (or *request* (sorted-set-by #(* *direction* (compare %1 %2))))))
    (binding [*direction* -1 *request* (atom :unencodable)]
      (is (= [2 1] (seq (swap! numbers #(conj % 1 2))))))))

(deftest a-requested-binding-does-not-refuse-other-calls
  (binding [*direction* -1]
    (swap! (create-numbers) conj 1 2))
  (binding [*direction* (atom :unencodable)]
    (is (= [1] (swap! (create-atom []) conj 1)))
    (is (= :lockstep/function-rejected (fixture/catch-error-type (swap! (binding [*direction* 1] (create-numbers)) conj 1 2))))))

(deftest a-binding-has-the-records-of-the-comparator
  (let [zones (create-atom (sorted-set-by #(compare (*rank* (->Zone %1)) (*rank* (->Zone %2)))))]
    (binding [*rank* {(->Zone 1) 2 (->Zone 2) 1}]
      (is (= [2 1] (seq (swap! zones conj 1 2)))))))
