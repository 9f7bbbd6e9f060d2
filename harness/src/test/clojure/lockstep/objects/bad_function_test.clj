(ns lockstep.objects.bad-function-test
  "Runs bad and non-deterministic functions on a real cluster with the default limits."
  (:require [clojure.test :refer [deftest is testing]]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :refer [catch-exception]]
            [lockstep.testing :as testing])
  (:import (lockstep.admin AdminReply$NodeStatus)
           (lockstep.testing TestCluster)))

(set! *warn-on-reflection* true)

(def shared-count 0)
(def lookup-table (long-array 1))

(defn recurse [depth] (inc (recurse (inc depth))))

(def ^:private bad-functions
  "Each row has the :type of the error, a pattern for its message, and a function of one argument."
  [[:lockstep/limit-exceeded #"stopped at" (fn [_] (loop [] (recur)))]
   [:lockstep/limit-exceeded #"stopped at.*reduce" (fn [_] (reduce + (range)))]
   [:lockstep/limit-exceeded #"stopped at" (fn [_] (re-matches #"(.*a){25}b" (.repeat "a" 60)))]
   [:lockstep/limit-exceeded #"stack.*recurse" recurse]
   [:lockstep/limit-exceeded #"array" (fn [_] (byte-array 2000000000))]
   [:lockstep/limit-exceeded #"stopped at" (fn [_] (loop [arrays ()] (recur (conj arrays (byte-array 1000000)))))]
   [:lockstep/limit-exceeded #"limit" (fn [_] (map inc (range)))]
   [::thrown #"lazy failure" (fn [_] (map #(throw (ex-info "lazy failure" {:type ::thrown :index %})) [1]))]
   [:lockstep/function-rejected #"slurp.*I/O" (fn [_] (slurp "input.edn"))]
   [:lockstep/function-rejected #"Printing.*I/O" println]
   [:lockstep/function-rejected #"threads" (fn [value] @(future value))]
   [:lockstep/function-rejected #"eval" eval]
   [:lockstep/function-rejected #"reflection" (fn [value] (count (.getMethods (class value))))]
   [:lockstep/function-rejected #"getClassLoader"
    (fn [value] (clojure.lang.Reflector/invokeNoArgInstanceMember (class value) "getClassLoader"))]
   [:lockstep/function-rejected #"other calls share" (fn [_] (alter-var-root #'shared-count inc))]
   [:lockstep/function-rejected #"other calls share" (fn [_] (alter-meta! #'inc assoc :changed true))]
   [:lockstep/function-rejected #"Modifying an array" (fn [_] (aset ^longs lookup-table 0 1))]
   [:lockstep/function-rejected #"setDefault" (fn [_] (java.util.Locale/setDefault java.util.Locale/FRENCH))]])

(defn- count-elections
  "Returns the number of terms that no leader handed over, once every shard has a leader."
  [^TestCluster cluster]
  (->> (vals (.nodeStatuses (.awaitHealthy cluster)))
       (map (fn [^AdminReply$NodeStatus status] (.. status health activity electionCount)))
       (reduce +)))

(deftest bad-functions-change-nothing-and-cause-no-election
  (testing/with-cluster [cluster {:shards 3}]
    (with-open [client (ls/connect (testing/servers cluster))
                other-client (ls/connect (testing/servers cluster))]
      (let [state (ls/atom client "{shared}/state" 1)
            balances (mapv #(ls/ref client (str "balance/" %) 0) (range 6))
            other-counter (ls/atom other-client "{shared}/counter" 0)
            initial-election-count (count-elections cluster)
            finished (promise)
            other-results (future (into [] (take-while (fn [_] (not (realized? finished))))
                                        (repeatedly #(swap! other-counter inc))))]
        (try
          (doseq [[error-type pattern f] bad-functions
                  [operation call] {:swap #(swap! state f)
                                    :dosync (fn []
                                              (ls/dosync (run! #(alter % inc) balances)
                                                         (swap! state f)))}]
            (testing (str operation " " pattern)
              (let [exception (catch-exception (call))]
                (is (= error-type (:type (ex-data exception))))
                (is (re-find pattern (str (ex-message exception))))
                (is (= [1 0 0 0 0 0 0] (mapv deref (cons state balances)))))))
          (finally (deliver finished true)))
        (is (<= 3 initial-election-count) "the first leaders were elected")
        (is (= initial-election-count (count-elections cluster)))
        (is (seq @other-results))
        (is (= (range 1 (inc (count @other-results))) @other-results))))))

(defn append-sample
  "Gives a different result in every run."
  [samples]
  (conj samples [(rand) (random-uuid) (System/nanoTime) (System/identityHashCode (Object.))]))

(defn- read-from-replica
  "Returns the result of `read-state` as served by `node-id`, or nil if leadership has moved on.
  Only that replica can win the election: of the two others, one lacks `write!` and one is down."
  [cluster node-id write! read-state]
  (let [[stale-node-id stopped-node-id] (remove #{node-id} (range 3))
        leader? #(= node-id (testing/find-leader cluster "samples"))]
    (testing/kill-server! cluster stale-node-id)
    (write!)
    (testing/kill-server! cluster stopped-node-id)
    (testing/restart-server! cluster stale-node-id)
    (let [state (when (leader?) (read-state))
          still-leader? (leader?)]
      (testing/restart-server! cluster stopped-node-id)
      (testing/await-healthy cluster)
      (when still-leader? state))))

(deftest replicas-agree-on-a-non-deterministic-function
  (testing/with-cluster [cluster {:shards 1}]
    (with-open [client (ls/connect (testing/servers cluster))]
      (let [samples (ls/atom client "samples" [])
            transaction-samples (ls/ref client "transaction-samples" [])
            returned-samples (atom [[] []])
            write! #(let [results [(swap! samples append-sample)
                                   (ls/dosync (alter transaction-samples append-sample))]]
                      (swap! returned-samples (partial mapv conj) (map peek results)))
            read-state #(mapv deref [samples transaction-samples])]
        (testing "each replica, as the leader after a failover"
          (doseq [node-id (range 3)]
            (dotimes [_ 10] (write!))
            (let [state (some (fn [_] (read-from-replica cluster node-id write! read-state)) (range 5))]
              (is (= @returned-samples state) (str "node " node-id)))))
        (testing "each replica, after all servers have replayed their logs"
          (run! #(testing/kill-server! cluster %) (range 3))
          (run! #(testing/restart-server! cluster %) (range 3))
          (testing/await-healthy cluster)
          (doseq [node-id (range 3)]
            (let [state (some (fn [_] (read-from-replica cluster node-id write! read-state)) (range 5))]
              (is (= @returned-samples state) (str "node " node-id)))))
        (is (apply distinct? (apply concat @returned-samples)))))))
