(ns lockstep.async.postponement-test
  "What uses no attempt of a value: a wait of its handler, and the crash that another value causes."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *cluster* await-value connect-client create-name retry-on-timeout
                     run-with-cluster take-value wait-until]]
            [lockstep.core :as ls]
            [lockstep.testing :as testing])
  (:import [java.io Closeable]
           [lockstep.client.channel ChannelConsumer]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- connect-with-short-timeout ^Closeable [cluster]
  (retry-on-timeout #(ls/connect (testing/servers cluster) :timeout-ms 2000)))

(defn- open-channel [client & values]
  (let [channel-name (create-name)]
    (run! (partial lsa/put! (lsa/chan *client* channel-name (max 1 (count values)))) values)
    (lsa/get-chan client channel-name)))

(defn- list-dead-letters
  "Gives each of handlers, a map by name, one value with one attempt. Returns the names whose value
  became a dead letter, once each of the others has had a second run."
  [client handlers options]
  (let [dead-letters (a/chan (count handlers))
        run-counts (atom {})
        letters (atom #{})
        consumers (mapv (fn [[handler-name handler]]
                          (let [tasks (open-channel client {:name handler-name})]
                            (lsa/consume tasks
                                         (fn [task]
                                           (swap! run-counts update handler-name (fnil inc 0))
                                           (handler tasks task))
                                         (assoc options :max-attempts 1 :dead-letter dead-letters :on-error identity))))
                        handlers)]
    (try
      (wait-until (fn []
                    (some->> (a/poll! dead-letters) :name (swap! letters conj))
                    (every? #(or (@letters %) (< 1 (get @run-counts % 0))) (keys handlers))))
      @letters
      (finally (run! ChannelConsumer/.stop consumers)))))

(deftest full-channel-uses-no-attempt
  (with-open [client (connect-with-short-timeout *cluster*)]
    (let [results (open-channel client :earlier)]
      (is (= #{} (list-dead-letters client
                                    {:blocking #(ls/dosync (lsa/put! results %2) (lsa/ack! %1 %2))
                                     :async #(ls/dosync-async (lsa/put! results %2) (lsa/ack! %1 %2))}
                                    {}))))))

(deftest outage-uses-no-attempt-in-any-form-of-handler
  (testing/with-cluster [lost-cluster {:nodes 1 :shards 1}]
    (with-open [client (connect-with-short-timeout lost-cluster)]
      (let [counter (retry-on-timeout #(ls/atom client "counter" 0))
            channel (retry-on-timeout #(lsa/chan client "channel" 1))]
        (testing/kill-server! lost-cluster 0)
        (is (= #{:own-failure}
               (list-dead-letters *client*
                                  {:async (fn [_ _] (ls/swap-async! counter inc))
                                   :future (fn [_ _] (future (swap! counter inc)))
                                   :offer (fn [_ task] (a/offer! channel task))
                                   :statistics (fn [_ _] (lsa/get-stats channel))
                                   :own-failure (fn [_ _] (throw (ex-info "failed" {})))}
                                  {})))))))

(deftest timeout-of-a-handler-that-waits-for-room-uses-no-attempt
  (with-open [client (connect-client)]
    (let [results (open-channel client :earlier)
          release (promise)]
      (try
        (is (= #{:own-wait :own-take-clause :own-wait-after-put}
               (list-dead-letters client
                                  {:put #(lsa/put! results %2)
                                   :blocking-put #(a/>!! results %2)
                                   :future #(future (lsa/put! results %2))
                                   :go-block #(a/<!! (a/go (a/>! results %2)))
                                   :callback #(let [result (promise)] (a/put! results %2 (partial deliver result)) result)
                                   :clause #(a/alts!! [[results %2] (a/chan)])
                                   :go-clause #(a/<!! (a/go (a/alts! [[results %2] (a/chan)])))
                                   :transaction #(ls/dosync (lsa/put! results (:name %2)))
                                   :own-wait (fn [_ _] @release)
                                   :own-take-clause (fn [_ _] (a/alts!! [(open-channel client) (a/thread @release)]))
                                   :own-wait-after-put (fn [_ task] (a/put! results task) @release)}
                                  {:timeout-ms 5000})))
        (finally (deliver release nil))))))

(deftest closed-consumers-make-no-prefetched-value-run-alone
  (with-open [client (connect-client)]
    (let [channel-name (create-name)
          tasks (lsa/chan client channel-name 8)
          options {:dead-letter (a/chan 1)}
          running-count (atom 0)
          release (promise)]
      (dotimes [id 6] (lsa/put! tasks {:id id}))
      (dotimes [round 4]
        (let [started (promise)
              stopped (promise)
              ^ChannelConsumer consumer (lsa/consume tasks (fn [_] (deliver started true) @stopped) (assoc options :prefetch 8))]
          @started
          (wait-until #(= (- 6 round) (:held (lsa/get-stats tasks))))
          (.stop consumer)
          (deliver stopped true)
          @(.getCompletion consumer)))
      (with-open [_ (lsa/consume tasks (fn [_] (swap! running-count inc) @release) (assoc options :concurrency 2))]
        (try
          (wait-until #(= 2 @running-count))
          (is (= 2 (:held (lsa/get-stats tasks))))
          (finally (deliver release nil)))))))

(defn- run-worker
  "Consumes the closed channels with a new client, until they have ended or the value :fatal runs.
  Closing that client then stands for a crash, and the result is the values that were running.
  The others run until a crash in their first three deliveries, and afterwards end at once."
  [channels dead-letters value-count options]
  (let [crash (promise)
        running (atom #{})
        expected-count (atom nil)]
    (try
      (with-open [client (connect-client)
                  ;; Without it, the first consumer would be the only one for a moment.
                  _ (lsa/consume (open-channel client) identity)]
        (let [handle (fn [channel {:keys [id] :as task}]
                       (let [early? (<= (lsa/delivery-count channel task) 3)]
                         (swap! running conj id)
                         (when (= :fatal id) (reset! expected-count (if early? value-count 1)))
                         (if (or early? (= :fatal id)) @crash (swap! running disj id))))
              consumers (mapv #(let [channel (lsa/get-chan client (name %))]
                                 (lsa/consume channel (partial handle channel)
                                              (assoc options :dead-letter (lsa/get-chan client (name dead-letters))
                                                     :on-error identity)))
                              channels)]
          (wait-until (fn [] (or (some-> @expected-count (<= (count @running)))
                                 (every? #(.isDone (.getCompletion ^ChannelConsumer %)) consumers))))
          (not-empty @running)))
      (finally (deliver crash nil)))))

(deftest crash-uses-an-attempt-only-of-the-value-that-ran-alone
  (doseq [[ids-by-channel options] [[[[0 :fatal 2 3]] {:concurrency 4 :max-attempts 1}]
                                    [[[:fatal 1 2 3]] {:concurrency 16 :prefetch 4 :max-attempts 2}]
                                    [[[0] [:fatal]] {:max-attempts 2}]]]
    (let [ids (set (apply concat ids-by-channel))
          channels (mapv #(doto (apply open-channel *client* (map (partial hash-map :id) %)) a/close!) ids-by-channel)
          dead-letters (lsa/chan *client* (create-name) 8)
          crashes (into [] (take-while some?) (repeatedly 12 #(run-worker channels dead-letters (count ids) options)))]
      (is (= (concat (repeat 3 ids) (repeat (:max-attempts options) #{:fatal})) crashes))
      (a/close! dead-letters)
      (is (= [{:id :fatal}] (take-value (a/into [] (lsa/auto-ack dead-letters))))))))
