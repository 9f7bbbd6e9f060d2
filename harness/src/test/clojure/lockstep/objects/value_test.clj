(ns lockstep.objects.value-test
  "Follows values through the log, a snapshot and a restart, and through their deletion."
  (:require [clojure.java.io :as io]
            [clojure.test :refer [deftest is]]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :refer [catch-exception wait-until]]
            [lockstep.testing :as testing])
  (:import (lockstep.admin.client ClusterStatus$Shard)
           (lockstep.shard ShardStatistics)
           (lockstep.testing TestCluster)))

(set! *warn-on-reflection* true)

(defrecord Parcel [id])

(def ^:private values
  [^{:source :test} {:b 1 :a 2} (zipmap (range 40) (range)) #{1 2 3} '(1 2) (map inc [1 2])
   (conj clojure.lang.PersistentQueue/EMPTY 1) (sorted-map 2 :b 1 :a)
   (sorted-set-by #(compare (str %2) (str %1)) 10 9 8) (assoc (->Parcel 1) :weight 2.5)
   (int 1) (float 1.5) 1N 1.50M 1/3 (biginteger 7) (random-uuid) (java.util.Date. 0)
   (java.time.ZonedDateTime/parse "2021-10-31T02:30+01:00[Europe/Paris]")])

(defn- describe-value [value]
  [(class value) (meta value) value (when (coll? value) (vec (if (map? value) value (conj value 85))))])

(defn- list-snapshot-files [^TestCluster cluster node-id]
  (filter #(and (.isFile ^java.io.File %) (re-find #"snapshot" (str %)))
          (file-seq (io/file (str (.getDataDirectory cluster (int node-id)))))))

(deftest values-survive-a-snapshot-and-a-restart
  (testing/with-cluster [cluster {:shards 1}]
    (with-open [client (ls/connect (testing/servers cluster))]
      (let [state (ls/atom client "state" values :validator (comp vector? identity))
            link (ls/atom client "link" state)
            largest-value (byte-array (- (* 4 1024 1024) 16) (byte 7))
            large (ls/atom client "large" nil)]
        ;; The log holds only the difference between two values, so each write changes every byte.
        (dotimes [index 24]
          (java.util.Arrays/fill largest-value (byte index))
          (reset! large largest-value))
        (is (wait-until #(every? (fn [node-id] (seq (list-snapshot-files cluster node-id))) (range 3))))
        (run! #(testing/kill-server! cluster %) (range 3))
        (run! #(testing/restart-server! cluster %) (range 3))
        (is (= (map describe-value values) (map describe-value (swap! @link identity))))
        (is (instance? IllegalStateException (catch-exception (reset! state :invalid))))
        (is (java.util.Arrays/equals largest-value ^bytes (swap! large identity)))))))

(defn- read-statistics ^ShardStatistics [^TestCluster cluster]
  (.statistics ^ClusterStatus$Shard (first (.shards (.awaitHealthy cluster)))))

(deftest deletion-frees-the-state
  (testing/with-cluster [cluster {:shards 1}]
    ;; A call installs a bundle if an earlier test has made built-in functions need a class.
    (with-open [client (ls/connect (testing/servers cluster))]
      (ls/delete! (ls/atom client "warm-up" 0)))
    (is (wait-until #(zero? (.sessionCount (read-statistics cluster)))))
    (let [empty-bytes (.stateBytes (read-statistics cluster))]
      (with-open [client (ls/connect (testing/servers cluster))]
        (let [handles (mapv #(ls/atom client (str "object/" %) (byte-array 10000) :meta {:index %})
                            (range 100))]
          (is (< 1000000 (.stateBytes (read-statistics cluster))))
          (run! ls/delete! handles)))
      (is (zero? (.objectCount (read-statistics cluster))))
      (is (wait-until #(= empty-bytes (.stateBytes (read-statistics cluster))))))))
