(ns lockstep.async.fork-join-test
  "Blocking calls on a fork-join thread whose pool may start no spare thread."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* await-value connect-client create-name run-with-cluster]]
            [lockstep.core :as ls])
  (:import [java.util.concurrent ForkJoinPool TimeUnit]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- call-in-full-pool
  "Returns what `f` returns or throws."
  [f]
  (let [pool (ForkJoinPool. 1 ForkJoinPool/defaultForkJoinWorkerThreadFactory nil false
                            1 1 1 nil 60 TimeUnit/SECONDS)
        outcome (promise)]
    (try
      (.execute pool ^Runnable (bound-fn [] (deliver outcome (try (f) (catch Throwable e e)))))
      (await-value outcome)
      (finally (.shutdown pool)))))

(deftest writes-return-their-outcomes
  (let [counter (ls/atom *client* (create-name) 0)]
    (is (= 1 (call-in-full-pool #(swap! counter inc))))
    (is (= 2 (call-in-full-pool #(deref (ls/swap-async! counter inc)))))
    (is (= 3 (call-in-full-pool #(deref (ls/swap-async! counter inc) 60000 ::timeout))))
    (is (= 4 (call-in-full-pool #(.join ^java.util.concurrent.CompletableFuture
                                        (ls/swap-async! counter inc)))))
    (is (= 4 (call-in-full-pool #(deref counter))))))

(deftest channel-operations-return-their-outcomes
  (let [channel (lsa/chan *client* (create-name) 10)]
    (is (true? (call-in-full-pool #(a/>!! channel :a))))
    (is (true? (call-in-full-pool #(a/offer! channel :b))))
    (is (true? (call-in-full-pool #(lsa/put! channel :c))))
    (is (= [true channel] (call-in-full-pool #(a/alts!! [[channel :d]]))))
    (is (= :a (call-in-full-pool #(a/<!! channel))))
    (is (= :b (call-in-full-pool #(a/poll! channel))))
    (is (= [:c channel] (call-in-full-pool #(a/alts!! [channel]))))
    (is (= [:d] (call-in-full-pool #(lsa/take-batch! channel 1))))))

(deftest client-connects-watches-and-closes
  (is (= :done (call-in-full-pool
                #(with-open [client (connect-client)]
                   (add-watch (ls/atom client (create-name) 0) :key (fn [& _]))
                   :done)))))
