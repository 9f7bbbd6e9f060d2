(ns lockstep.objects.body-test
  "What a body or an update function can do to its caller, and its limits."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture
             :refer [catch-error-type catch-exception client create-atom create-ref generate-name]]
            [lockstep.testing :as testing])
  (:import (java.util.concurrent ExecutionException)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(def holder nil)

(deftest a-local-body-cannot-reach-the-cluster
  (let [counter (create-atom 0)
        stock (create-ref 0)
        channel (doto (lsa/chan client (generate-name) 4) (a/>!! :first) (a/>!! :second))
        taken (a/<!! (lsa/deliveries channel))]
    (doseq [[label operation]
            {:swap #(swap! counter inc)
             :swap-async #(ls/swap-async! counter inc)
             :deref #(deref counter)
             :alter #(alter stock inc)
             :delete #(ls/delete! counter)
             :nested #(ls/dosync (alter stock inc))
             :future #(try @(future (swap! counter inc)) (catch ExecutionException _))
             :thread #(doto (Thread. (fn [] (try (swap! counter inc) (catch Exception _)))) .start .join)
             :caught #(try (swap! counter inc) (catch Exception _))
             :watch #(add-watch counter :key vector)
             :put #(lsa/put! channel :third)
             :async-put #(a/put! channel :third)
             :offer #(a/offer! channel :third)
             :poll #(a/poll! channel)
             :alts #(a/alts!! [channel] :default nil)
             :ack #(lsa/ack! channel taken)
             :nack #(lsa/nack! channel taken)
             :close #(a/close! channel)}]
      (testing label
        (alter-meta! #'holder assoc :operation operation)
        (is (= :lockstep/function-rejected
               (catch-error-type (ls/dosync ((:operation (meta #'holder)))))))))
    (is (= [0 0 nil :second nil true]
           [@counter @stock (lsa/ack! channel taken) (a/poll! channel) (a/poll! channel)
            (a/>!! channel :last)]))))

(deftest a-pool-thread-that-a-local-body-started-serves-other-callers
  (let [counter (create-atom 0)
        pool (java.util.concurrent.Executors/newSingleThreadExecutor)
        [started finished] [(promise) (promise)]
        _ (alter-meta! #'holder assoc :operation #(do (.execute pool (fn [] (deliver started true))) @finished))
        transaction (future (ls/dosync ((:operation (meta #'holder)))))]
    (try
      @started
      (is (= 1 @(.submit pool ^Callable #(swap! counter inc))))
      (finally (deliver finished :committed) (.shutdown pool)))
    (is (= :committed @transaction))))

(deftest a-body-with-local-refs-runs-locally
  (let [local (ref 0)
        stock (create-ref 0)
        counter (create-atom 0)]
    (add-watch local :key (fn [& _] (swap! counter inc)))
    (is (= 1 (ls/dosync (alter local inc))))
    (is (= :lockstep/function-rejected
           (catch-error-type (ls/dosync (alter local inc) (alter stock inc)))))
    (is (= [1 0 1] [@local @stock @counter]))))

(deftest an-agent-action-of-a-committed-local-body-reaches-the-cluster
  (let [local (ref 0)
        counter (create-atom 0)
        result (promise)
        awaiting-executor (reify java.util.concurrent.Executor
                            (execute [_ action] (doto (Thread. action) .start .join)))]
    (ls/dosync (alter local inc)
               (send-via awaiting-executor (agent nil)
                         (fn [_] (deliver result (try (swap! counter inc) (catch Exception e e))))))
    (is (= 1 @result))))

(deftest a-captured-lazy-value-cannot-read-a-ref-outside-the-transaction
  (let [stock (create-ref 0)]
    (doseq [counts [(map deref [stock]) (delay [@stock])]]
      (is (thrown-with-msg? clojure.lang.ExceptionInfo #"lazy sequence or delay, which read ref"
                            (ls/dosync (alter stock inc) (first (force counts)))))
      (is (= [0] (force counts))))
    (is (= 0 @stock))
    (testing "but may create one"
      (let [stocks (map create-ref [1 2])]
        (is (= [2 3] (ls/dosync (mapv #(alter % inc) stocks))))))))

(deftest a-body-finds-a-channel-by-name
  (let [[inbox-name result-name absent-name] (repeatedly 3 generate-name)
        inbox (lsa/chan client inbox-name 4)
        result (lsa/promise-chan client result-name)]
    (is (true? (ls/dosync (lsa/put! (lsa/promise-chan client result-name) :done)
                          (lsa/put! (lsa/chan client inbox-name 4) :task))))
    (is (= :lockstep/not-found
           (catch-error-type (ls/dosync (lsa/put! (lsa/chan client absent-name 4) :task)))))
    (is (= :lockstep/function-rejected
           (catch-error-type (ls/dosync (lsa/put! (lsa/chan client inbox-name 4 (map str)) :task)))))
    (is (= [:task nil :done] (mapv a/poll! [inbox inbox result])))))

(def ^:dynamic *conflict-count* 0)

(defn- record-conflict [value]
  (set! *conflict-count* (+ 5 *conflict-count*))
  (inc value))

(deftest set!-changes-the-binding-of-the-caller
  (let [counter (create-atom 0)]
    (doseq [initial-count [0 1]]
      (binding [*conflict-count* initial-count]
        (swap! counter record-conflict)
        (swap-vals! counter record-conflict)
        (ls/dosync (swap! counter record-conflict))
        (is (= (+ initial-count 15) *conflict-count*))))
    (is (= 3 (binding [*print-length* nil]
               (swap! counter #(do (set! *print-length* 3) %))
               *print-length*)))
    (is (= 7 (with-local-vars [local 0]
               (swap! counter #(do (var-set local 7) %))
               @local)))
    (testing "and fails with no effect in another thread"
      (binding [*conflict-count* 1]
        (doseq [result [(ls/swap-async! counter record-conflict)
                        (ls/dosync-async (swap! counter record-conflict))
                        (future (swap! counter record-conflict))]]
          (is (instance? IllegalStateException (ex-cause (catch-exception @result)))))))
    (is (= 6 @counter))))

(deftest a-validator-runs-inside-the-transaction
  (let [limit (create-ref 2)
        stock (create-ref 0)]
    (ls/dosync (set-validator! stock #(ls/dosync (<= % (ensure limit)))))
    (is (= 2 (ls/dosync (alter stock + 2))))
    (is (thrown-with-msg? IllegalStateException #"Invalid reference state"
                          (ls/dosync (commute stock inc))))
    (is (= 3 (ls/dosync (alter limit inc) (alter stock inc))))
    (set-validator! stock #(or (= 3 %) (alter limit inc)))
    (is (thrown-with-msg? IllegalStateException #"a validator writes to"
                          (ls/dosync (alter stock inc))))))

(defn- create-bytes [mebibytes] (byte-array (bit-shift-left mebibytes 20)))

(deftest each-size-limit-applies-as-stated
  (let [handle (create-atom (create-bytes 3))]
    (is (thrown-with-msg? clojure.lang.ExceptionInfo #"limit of 4194304 bytes"
                          (reset! handle (create-bytes 12))))
    (is (= [3145728 3145729] (map count (swap-vals! handle #(byte-array (inc (count %)))))))
    (is (= [3145729 3145728] (map count (reset-vals! handle (create-bytes 3))))))
  (let [tag (str "{" (generate-name) "}")
        handles (mapv #(ls/atom client (str tag %) (create-bytes 3)) (range 6))]
    (is (= 5 (ls/dosync (count (mapv deref (pop handles))))))
    (is (= :lockstep/limit-exceeded (catch-error-type (ls/dosync (count (mapv deref handles))))))))

(deftest resolve-outcome-accepts-any-exception-of-a-future
  (let [counter (create-atom 0)
        absent (ls/atom client (generate-name))]
    (is (= :lockstep/not-applied
           (ls/resolve-outcome (catch-exception @(ls/swap-async! absent inc)))))
    (is (thrown? ArithmeticException
                 (ls/resolve-outcome (catch-exception @(ls/swap-async! counter / 0)))))))

(defn- run-interrupted
  "Interrupts `operation` once it waits. Returns its exception and its thread's interrupt status."
  [operation]
  (let [outcome (promise)
        thread (doto (Thread. ^Runnable #(deliver outcome [(catch-exception (operation))
                                                           (Thread/interrupted)]))
                 .start)]
    (fixture/wait-until #(some (fn [^StackTraceElement frame] (= "await" (.getMethodName frame)))
                               (when (= Thread$State/WAITING (.getState thread))
                                 (.getStackTrace thread))))
    (.interrupt thread)
    (deref outcome 60000 nil)))

(deftest an-outage-leaves-outcomes-that-can-be-resolved
  (with-open [long-timeout-client (fixture/connect {:timeout-ms 600000})
              short-timeout-client (fixture/connect {:timeout-ms 2000})]
    (let [counter (ls/atom long-timeout-client (generate-name) 0)
          other-counter (ls/atom short-timeout-client (generate-name) 0)
          operations [#(swap! counter inc) #(ls/dosync (swap! counter inc)) #(deref counter)]
          _ (run! #(%) operations)
          _ (testing "an earlier interrupt does not end an operation"
              (.interrupt (Thread/currentThread))
              (is (= [3 true] [(swap! counter inc) (Thread/interrupted)])))
          _ (run! #(testing/kill-server! fixture/cluster %) [0 1])
          outcomes (mapv run-interrupted operations)
          wrapped [(catch-exception @(future (throw (ffirst outcomes))))]
          timed-out (catch-exception @(ls/swap-async! other-counter inc))]
      (is (= [[:lockstep/outcome-unknown true] [:lockstep/outcome-unknown true]
              [:lockstep/unavailable true]]
             (for [[exception interrupted?] outcomes] [(:type (ex-data exception)) interrupted?])))
      (run! #(testing/restart-server! fixture/cluster %) [0 1])
      (let [results (map ls/resolve-outcome (conj wrapped (first (second outcomes))))]
        (is (= (+ 3 (count (filter number? results))) @counter)))
      (let [result (ls/resolve-outcome timed-out)]
        (is (#{[1 1] [:lockstep/not-applied 0]} [result @other-counter]))))))
