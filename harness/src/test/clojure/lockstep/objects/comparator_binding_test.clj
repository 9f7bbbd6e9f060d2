(ns lockstep.objects.comparator-binding-test
  "Is expected to fail: a stored comparator does not see its caller's bindings of application Vars."
  (:require [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.objects.fixture :as fixture :refer [create-atom]]))

(use-fixtures :once fixture/with-client)

(def ^:dynamic *direction* 1)

(deftest a-set-that-was-stored-empty-sees-the-bindings-of-an-update
  (binding [*direction* -1]
    (let [numbers (create-atom (sorted-set-by #(* *direction* (compare %1 %2))))]
      (is (= [2 1] (seq (swap! numbers conj 1 2)))))))
