(ns lockstep.async.alts-test
  "Many clients that wait in alts! on the same channels."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* catch-type connect-client create-name park-alts
                     run-with-cluster take-value]]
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
  (park-alts channels #(a/put! output [(first %) channels])))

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
      (park-alts [channel (a/chan)] #(a/put! result (first %))))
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
          (park-alts [losing local] identity)
          (park-alts [waiting] #(a/put! result (first %)))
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
      (dotimes [_ 16] (park-alts [channel] #(some->> (first %) (a/put! results))))
      (dotimes [value 16] (if buffer (a/put! channel value) (is (a/offer! channel value))))
      (is (= (range 16) (sort (repeatedly 16 #(take-value results))))))))

(deftest put-clause-on-an-unbuffered-channel-is-refused
  (let [channel (lsa/chan *client* (create-name))
        taken (a/go (a/<! (lsa/auto-ack channel)))]
    (doseq [options [[] [:priority true] [:default :none]]]
      (is (= :lockstep/function-rejected
             (catch-type (apply a/alts!! [[channel :refused] (a/chan)] options)))))
    (is (= :lockstep/function-rejected (take-value (a/go (catch-type (a/alts! [[channel :refused]]))))))
    (a/>!! channel :plain)
    (is (= :plain (take-value taken)))))

(deftest do-alts-is-refused-and-leaves-no-clause-active
  (let [[channel] (open-channels *client* [(create-name)])
        local (a/chan 1)]
    (a/>!! channel :kept)
    (doseq [clause [channel [channel :refused]]]
      (is (thrown-with-msg? IllegalStateException #"use alts!"
                            (a/do-alts identity [local clause] {:priority true}))))
    (a/>!! local :local)
    (is (= [:local :kept nil] (map a/poll! [local channel channel])))))

(deftest more-waiting-calls-than-callback-threads-exchange-their-values
  (let [channels (vec (repeatedly 400 #(lsa/chan *client* (create-name) 1)))
        puts (mapv #(a/go (first (a/alts! [[% :value] (a/chan)]))) channels)
        takes (mapv #(a/go (first (a/alts! [% (a/chan)]))) channels)]
    (is (= {true 400 :value 400} (frequencies (map take-value (concat puts takes)))))))

(deftest call-on-many-channels-finds-the-one-with-a-value
  (let [channels (open-channels *client* (repeatedly 40 create-name))]
    (doseq [options [[] [:priority true] [:default :none]]
            channel (take-nth 13 channels)]
      (a/>!! channel :value)
      (is (= [:value channel] (apply a/alts!! channels options))))))

(def ^:private ^:dynamic *label* :root)

(deftest go-block-keeps-its-bindings-across-a-call
  (let [idle (lsa/chan *client* (create-name) 1)
        ready (doto (a/chan) a/close!)]
    (dotimes [_ 200]
      (is (= :bound (take-value (a/go (binding [*label* :bound]
                                        (a/alts! [ready idle] :priority true)
                                        *label*))))))))

(deftest ordered-call-on-many-channels-takes-from-the-first-ready-one
  (let [channels (vec (repeatedly 40 #(lsa/chan *client* (create-name) 2)))
        local (a/chan 1)
        clauses (concat (subvec channels 0 20) [local] (subvec channels 20))
        select #(a/alts!! clauses :priority true :default :none)]
    (is (= [:none :default] (select)))
    (a/close! (channels 39))
    (a/>!! local :local)
    (doseq [index [33 21 9]]
      (a/put! (channels index) [index]))
    (is (= [[9] (channels 9)] (select)))
    (is (= {:buffered 1 :held 0} (select-keys (lsa/get-stats (channels 21)) [:buffered :held])))
    (is (= [[:local local] [[21] (channels 21)] [[33] (channels 33)] [nil (channels 39)]]
           (repeatedly 4 select)))))
