(ns lockstep.async.alts-test
  "Many clients that wait in alts! on the same channels."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.adapter :as adapter]
            [lockstep.async.fixtures
             :refer [*client* *other-client* connect-client create-name run-with-cluster
                     take-value]]
            [lockstep.core :as ls]
            [lockstep.testing :as testing])
  (:import [java.io Closeable]
           [java.util.function Consumer]
           [lockstep.local LocalClusterOptions]
           [lockstep.testing TestCluster]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- count-requests [^TestCluster cluster]
  (->> (slurp (str "http://" (.findHttpAddress cluster 0) "/metrics"))
       (re-find #"(?m)^lockstep_requests_total (\S+)")
       second
       parse-double))

(defn- start-monitored-server ^TestCluster []
  (TestCluster/start (reify Consumer
                       (accept [_ options]
                         (-> ^LocalClusterOptions options (.setNodeCount 1) .enableHttp)))))

(defn- open-channels [client names]
  (mapv #(lsa/auto-ack (lsa/chan client % 1000)) names))

(defn- start-waiting-call
  "Starts an alts! on channels, which puts its value and channels on output."
  [channels output]
  (adapter/start-alts (with-meta #(a/put! output [(first %) channels]) {}) channels {}))

;; A value needs a put, a poll, an acknowledgement and the wait of the next call. That call also
;; renews its wait on each other channel from which a timer has removed the lost clause.
(deftest a-value-costs-three-requests-and-one-for-each-clause-however-many-clients-wait
  (doseq [channel-count [1 3]]
    (with-open [cluster (start-monitored-server)]
      (let [names (vec (repeatedly channel-count create-name))
            [producer & workers :as clients] (vec (repeatedly 13 #(ls/connect (testing/servers cluster))))
            channels (open-channels producer names)
            output (a/chan)
            transfer-value (fn [value]
                             (a/>!! (channels (mod value channel-count)) value)
                             (let [[taken worker-channels] (take-value output)]
                               (start-waiting-call worker-channels output)
                               taken))]
        (try
          (doseq [worker workers, _ (range 2)]
            (start-waiting-call (open-channels worker names) output))
          (run! transfer-value (range 50))
          (let [initial-count (count-requests cluster)]
            (is (= (range 200) (mapv transfer-value (range 200))))
            ;; Each of the 24 waiting calls may have a request in flight when initial-count is read.
            (is (<= (- (count-requests cluster) initial-count) (+ 24 (* 200 (+ 3 channel-count))))))
          (run! a/close! channels)
          (dotimes [_ (* 2 (count workers))] (take-value output))
          (finally (run! #(.close ^Closeable %) clients)))))))

(deftest waiting-calls-of-one-client-get-a-burst-in-order
  (let [name (create-name)
        [channel] (open-channels *client* [name])
        results (vec (repeatedly 300 a/promise-chan))]
    (doseq [result results]
      (is (nil? (a/do-alts #(a/put! result (first %)) [channel (a/chan)] {}))))
    (let [writer (lsa/chan *other-client* name)]
      (dotimes [value 300] (a/put! writer value)))
    (is (= (range 300) (mapv take-value results)))))

(deftest the-notice-of-a-lost-clause-goes-to-another-client
  (let [name (create-name)
        [losing] (open-channels *client* [name])
        [waiting] (open-channels *other-client* [name])]
    (with-open [producer (connect-client)]
      (dotimes [value 20]
        (let [local (a/chan 1)
              result (a/promise-chan)]
          (is (nil? (a/do-alts identity [losing local] {})))
          (is (nil? (a/do-alts #(a/put! result (first %)) [waiting] {})))
          (a/>!! local :wins)
          (a/>!! (lsa/chan producer name) value)
          (is (= value (take-value result))))))))

(deftest default-and-priority-see-a-completed-put-after-a-call-has-waited
  (doseq [options [[:default :none] [:priority true]]
          value (range 20)
          :let [name (create-name)
                [channel] (open-channels *client* [name])
                local (doto (a/chan 1) (a/>!! :local))]]
    (is (= :timeout (a/alt!! channel :taken (a/timeout 1) :timeout)))
    (a/>!! (lsa/chan *other-client* name) value)
    (is (= value (first (apply a/alts!! (cond-> [channel] (= :priority (first options)) (conj local))
                               options))))))

(deftest each-waiting-call-counts-as-a-taker
  (doseq [buffer [nil (a/dropping-buffer 1) (a/sliding-buffer 1)]]
    (let [channel (lsa/auto-ack (lsa/chan *client* (create-name) buffer))
          results (a/chan 16)]
      (dotimes [_ 16] (a/do-alts #(some->> (first %) (a/put! results)) [channel] {}))
      (dotimes [value 16] (if buffer (a/put! channel value) (is (a/offer! channel value))))
      (is (= (range 16) (sort (repeatedly 16 #(take-value results))))))))

(defn- count-buffered-values [channel]
  (:buffered (lsa/get-stats channel)))

(deftest put-does-not-meet-the-take-of-its-own-call
  (let [channel (lsa/chan *client* (create-name))
        timeout (a/timeout 500)]
    (is (= [nil timeout] (a/alts!! [channel [channel :value] timeout] :priority true)))
    (is (zero? (count-buffered-values channel)))))

(deftest one-take-completes-only-one-of-two-unbuffered-puts
  (dotimes [_ 20]
    (let [names (repeatedly 2 create-name)
          channels (mapv #(lsa/chan *client* %) names)
          stop (a/chan)
          puts (mapv #(a/thread (first (a/alts!! [[% :value] stop]))) channels)]
      (is (= :value (first (a/alts!! (mapv #(lsa/chan *other-client* %) names)))))
      (a/close! stop)
      (is (= {true 1 nil 1} (frequencies (map take-value puts))))
      (is (= [0 0] (map count-buffered-values channels))))))

(deftest calls-that-put-to-each-other-exchange-one-value
  (doseq [same-channel? [false true]
          _ (range 10)]
    (let [first-name (create-name)
          second-name (if same-channel? first-name (create-name))
          start-call (fn [client output input]
                       (let [clauses [[(lsa/chan client output) :value] (lsa/chan client input)]]
                         (a/go (first (a/alts! clauses)))))
          calls [(start-call *client* first-name second-name)
                 (start-call *other-client* second-name first-name)]]
      (is (= #{true :value} (set (map take-value calls)))))))

(deftest more-unbuffered-puts-than-callback-threads-meet-their-takes
  (let [channels (vec (repeatedly 400 #(lsa/chan *client* (create-name))))
        puts (mapv #(a/go (first (a/alts! [[% :value] (a/chan)]))) channels)
        takes (mapv #(a/go (first (a/alts! [% (a/chan)]))) channels)]
    (is (= {true 400 :value 400} (frequencies (map take-value (concat puts takes)))))))
