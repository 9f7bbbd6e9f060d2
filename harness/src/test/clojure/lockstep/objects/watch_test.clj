(ns lockstep.objects.watch-test
  "When a watch cannot start, and when it ends."
  (:require [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture
             :refer [catch-error-type client create-atom generate-name]]))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(deftest deletion-inside-a-transaction-ends-a-watch
  (let [targets (vec (repeatedly 8 #(create-atom 0)))
        events (atom [])]
    (doseq [target targets]
      (add-watch target :key (fn [_ _ _ value] (swap! events conj value))))
    (ls/dosync (doseq [target targets]
                 (ls/delete! target)
                 (ls/create! target 1)))
    (is (= (repeat 8 2) (mapv #(swap! % inc) targets)))
    (is (fixture/wait-until
         #(every? (fn [^clojure.lang.IRef target] (empty? (.getWatches target))) targets)))
    (is (= [] @events))))

(deftest add-watch-checks-the-kind
  (let [object-name (generate-name)
        target (ls/ref client object-name 0)
        atom-handle (ls/atom client object-name)
        event (promise)]
    (is (= :lockstep/not-found (catch-error-type (add-watch atom-handle :atom vector))))
    (add-watch target :ref (fn [_ _ _ value] (deliver event value)))
    (doseq [watch-key [:atom :ref]]
      (is (= :lockstep/not-found (catch-error-type (add-watch atom-handle watch-key vector)))))
    (remove-watch atom-handle :ref)
    (ls/dosync (alter target inc))
    (is (fixture/wait-until #(realized? event)))))

(deftest add-watch-fails-on-a-closed-client
  (let [target (with-open [closed-client (fixture/connect)]
                 (ls/atom closed-client (generate-name) 0))]
    (is (thrown? RuntimeException (add-watch target :key vector)))))

(deftest each-concurrent-add-watch-returns-after-the-watch-has-started
  (dotimes [_ 200]
    (let [target (create-atom 0)
          events (atom [])
          record-event (fn [_ _ _ value] (swap! events conj value))]
      (run! deref (mapv (fn [_] (future (add-watch target :key record-event) (swap! target inc)))
                        (range 4)))
      (fixture/wait-until #(some #{4} @events))
      (is (= [1 2 3 4] @events)))))

(deftest add-watch-does-not-inherit-the-failure-of-a-concurrent-call
  (dotimes [_ 300]
    (let [target (doto (create-atom 0) ls/delete!)
          try-add-watch #(try (add-watch target :key (fn [_ _ _ _]))
                              (catch clojure.lang.ExceptionInfo _ nil))
          pollers (mapv (fn [_] (future (while (not (try-add-watch))))) (range 2))]
      (ls/create! target 0)
      (is (some? (try-add-watch)))
      (run! deref pollers)
      (remove-watch target :key))))

(deftest asynchronous-watch-gets-the-commits-after-its-future
  (let [targets (vec (repeatedly 20 #(create-atom 0)))
        events (atom #{})
        record-event (fn [_ target _ value] (swap! events conj [target value]))]
    (is (every? nil? (mapv deref (mapv #(ls/add-watch-async! % :key record-event) targets))))
    (run! #(swap! % inc) targets)
    (is (fixture/wait-until #(= (set (map vector targets (repeat 1))) @events)))
    (let [absent (ls/atom client (generate-name))
          failure (try @(ls/add-watch-async! absent :key record-event)
                       (catch java.util.concurrent.ExecutionException e (ex-cause e)))]
      (is (= :lockstep/not-found (:type (ex-data failure))))
      (is (empty? (.getWatches ^clojure.lang.IRef absent))))))
