(ns lockstep.async.blocked-puts
  "The scenarios of BlockedPutsTest."
  (:require [clojure.core.async :as a]
            [lockstep.async :as lsa]
            [lockstep.async.adapter :as adapter]
            [lockstep.async.fixtures
             :refer [*client* *other-client* create-name run-with-cluster take-value]]
            [lockstep.core :as ls])
  (:import [java.io Closeable]
           [java.util.concurrent.locks Lock]
           [lockstep.async ReplyGate]
           [lockstep.testing TestCluster]))

(set! *warn-on-reflection* true)

(defn- ends-before-offer-timeout? [priority?]
  (let [channel-name (create-name)
        input (lsa/chan *other-client* channel-name)
        output (lsa/chan *client* channel-name)
        [_ ^Lock handler] (adapter/start-alts (with-meta identity {}) [input] {:priority true})]
    (lsa/get-stats input)
    (.lock handler)
    (try
      (let [call (a/thread (a/alts!! [[output :value] (a/timeout 50)] :priority priority?))]
        (= call (second (a/alts!! [(a/timeout 1500) call] :priority true))))
      (finally (.unlock handler)))))

(defn passes-paused-taker?
  "Returns whether a timeout clause wins before the offer of a put clause to a paused taker expires."
  [priority?]
  (let [result (promise)
        ;; Without :priority the clause order is random, so a trial has several calls.
        run-trial (fn [] (every? true? (repeatedly 8 #(ends-before-offer-timeout? priority?))))]
    (run-with-cluster #(deliver result (boolean (some true? (repeatedly 3 run-trial)))))
    @result))

(defn- acknowledge! [channel task]
  (lsa/ack! channel task))

(defn requeues-behind-puts?
  "Returns whether a requeue commits after put-count puts of 1 MB by its thread on a full channel."
  [put-count]
  (with-open [cluster (TestCluster/start)
              ^Closeable client (ls/connect (.getServerList cluster) {:timeout-ms 5000})]
    (let [channel (doto (lsa/chan client "tasks" 1) (lsa/put! :tick))
          task (take-value channel)
          padding (apply str (repeat 1000000 "x"))]
      (dotimes [_ put-count] (a/put! channel padding identity))
      (try (ls/dosync (acknowledge! channel task) (lsa/put! channel task))
           (catch Exception e
             (if (re-find #"a transaction failed with no effect" (str (ex-message e))) false (throw e)))
           (finally (lsa/delete! channel))))))

(defn puts-lose-in-an-outage?
  "Returns whether call-count calls of do-alts, whose unbuffered puts have no taker, end by another
  clause after their shard was silent."
  [call-count]
  (with-open [gate (ReplyGate.)
              cluster (.startCluster gate)
              ^Closeable client (ls/connect (.getServerList cluster))]
    (let [channels (mapv #(lsa/chan client (str "unbuffered-" %)) (range call-count))
          results (a/chan call-count (map pop))
          stop (a/chan)]
      (doseq [channel channels]
        (some->> (a/do-alts #(a/put! results %) [[channel :value] channel stop] {:priority true})
                 deref
                 (a/put! results)))
      (take-value (a/timeout 1500))
      (.holdReplies gate)
      (try (take-value (a/timeout 5000))
           (finally (.releaseReplies gate)))
      (a/close! stop)
      (run! lsa/delete! channels)
      (every? #{[nil]} (repeatedly call-count #(take-value results))))))
