(ns lockstep.async.queue-test
  "Delayed puts, ordering keys, handler timeouts, dead letters, fencing and statistics."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [are deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value catch-type create-name run-with-cluster
                     take-value wait-until]]
            [lockstep.core :as ls])
  (:import [java.util.concurrent CompletableFuture TimeoutException]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- open-channel []
  (lsa/chan *client* (create-name) 1000))

(defn- get-counts [channel]
  ((juxt :buffered :delayed :held) (lsa/get-stats channel)))

(deftest delayed-put-joins-the-end-of-the-queue
  (let [channel (open-channel)
        start-nanos (System/nanoTime)]
    (lsa/put! channel :plain)
    (lsa/put! channel :tomorrow {:delay-ms 86400000})
    (ls/dosync (lsa/put! channel :soon {:delay-ms 200})
               (lsa/put! channel :next-week :delay-ms (* 7 86400000)))
    (is (= [:plain :soon] [(take-value channel) (take-value channel)]))
    (is (<= 200e6 (- (System/nanoTime) start-nanos)))
    (is (= {:buffered 0 :delayed 2 :held 2 :takers 1 :oldest-age-ms 0} (lsa/get-stats channel)))))

(deftest key-is-held-by-one-client-at-a-time
  (let [channel-name (create-name)
        channel (lsa/chan *client* channel-name 10)
        other (lsa/chan *other-client* channel-name)]
    (lsa/put! channel "a1" {:key "a"})
    (ls/dosync (lsa/put! channel "a2" {:key "a"})
               (lsa/put! channel "b1" {:key "b"}))
    (let [value (take-value channel)]
      (is (= ["a1" "b1" nil] [value (take-value other) (a/poll! other)]))
      (lsa/nack! channel value {:delay-ms 1}))
    (let [value (take-value other)]
      (is (= ["a1" nil] [value (a/poll! channel)]))
      (lsa/ack! other value))
    (is (= "a2" (take-value channel)))))

(deftest keys-match-if-they-are-equal
  (let [channel (open-channel)
        ordering-keys [1 (int 1) 1N (biginteger 1) "1" :a "a" 'a (with-meta 'a {:m 1}) false
                       [1 2] '(1 2) (range 1 3) [[1] 2] [1 [2]] #{1 2} (sorted-set 2 1)
                       (array-map :a 1 :b 2) (array-map :b 2 :a (int 1)) {1 2} [] #{} {} [nil]]]
    (run! #(lsa/put! channel :client {:key %}) ordering-keys)
    (ls/dosync (run! #(lsa/put! channel :server {:key %}) ordering-keys))
    (is (= (repeat (count (set ordering-keys)) :client)
           (take-while some? (repeatedly #(a/poll! channel)))))))

(deftest options-apply-to-each-output-of-a-transducer
  (let [channel (lsa/chan *client* (create-name) 10 cat)]
    (lsa/put! channel [1 2] {:key :k})
    (is (= [1 nil] [(take-value channel) (a/poll! channel)]))))

(deftest bad-options-put-nothing
  (let [channel (open-channel)]
    (are [pattern options] (do (is (thrown-with-msg? Exception pattern (lsa/put! channel 1 options)))
                               (is (thrown-with-msg? Exception pattern
                                                     (ls/dosync (lsa/put! channel 1 options)))))
      #"unknown option :delay " {:delay 5}
      #"0 or more milliseconds" {:delay-ms -1}
      #"0 or more milliseconds" {:delay-ms "5"}
      #"365 days" {:delay-ms 1e30}
      #"cannot contain a java.lang.Double" {:key [1.5]}
      #"exceeds 512" {:key (range)}
      #"a map of options" 5)
    (is (= [0 0 0] (get-counts channel)))))

(deftest statistics-need-an-existing-channel
  (is (= :lockstep/not-found (catch-type (lsa/get-stats (doto (open-channel) lsa/delete!))))))

(defn- check-indirectly [channel tasks]
  (lsa/held? channel (first tasks)))

(deftest held-agrees-in-and-outside-transactions
  (let [channel (doto (open-channel) (lsa/put! {:id 1}))
        task (take-value channel)
        check-all (fn [] [(lsa/held? channel task)
                          (ls/dosync (lsa/held? channel task))
                          (ls/dosync (check-indirectly channel [task]))])]
    (is (= [true true true] (check-all)))
    (is (false? (ls/dosync (lsa/ack! channel task) (lsa/held? channel task))))
    (is (= [false false false] (check-all)))))

(deftest held-asks-the-shard
  (doseq [check [lsa/held? (fn [channel value] (ls/dosync (lsa/held? channel value)))]
          [token convert-port] [[:token lsa/deliveries] [[:token] identity]]]
    (let [channel-name (create-name)
          acquire #(take-value (convert-port (doto (lsa/chan *client* channel-name 1) (lsa/put! token))))
          taken (acquire)
          channel (lsa/chan *client* channel-name)]
      (is (true? (check channel taken)))
      (lsa/delete! (lsa/chan *other-client* channel-name))
      (is (false? (check channel taken)))
      (is (= [true false] [(check channel (acquire)) (check channel taken)])))))

(deftest timed-out-handler-cannot-use-the-redelivery
  (doseq [[task run] [[:shared-instance #(%)] [{:id 1} #(%)] [{:id 1} #(await-value (future (%)))]]
          take-and-call [(fn [channel f] (f (a/<!! channel))) a/take!]]
    (let [channel (doto (open-channel) (lsa/put! task))
          counter (ls/atom *client* (create-name) 0)
          [failure redelivered late-results new-results] (repeatedly promise)
          use-value (fn [value]
                      [(lsa/held? channel value)
                       (ls/dosync (when (lsa/held? channel value) (swap! counter inc)))
                       (catch-type (ls/dosync (swap! counter inc) (lsa/ack! channel value)))
                       (catch-type (lsa/ack! channel value))
                       (catch-type (lsa/nack! channel value))])
          consumer (promise)]
      (deliver consumer
               (lsa/consume channel
                            (fn [value]
                              (await-value redelivered)
                              (deliver late-results (run #(use-value value)))
                              (await-value new-results))
                            {:timeout-ms 1
                             :retry-delay-ms 0
                             :on-failure (fn [value error attempt]
                                           (.close ^java.io.Closeable @consumer)
                                           (deliver failure [value (class error) attempt]))}))
      (is (= [task TimeoutException 1] (await-value failure)))
      (take-and-call (lsa/deliveries channel)
                     (fn [value]
                       (deliver redelivered true)
                       (await-value late-results)
                       (deliver new-results [(lsa/delivery-count channel value) (lsa/held? channel value)])))
      (is (= (into [false nil] (repeat 3 :lockstep/delivery-revoked)) (await-value late-results)))
      (is (= [[2 true] 0] [(await-value new-results) @counter])))))

(deftest consumer-pauses-while-too-many-handlers-are-overdue
  (let [channel (open-channel)
        release (CompletableFuture.)
        start-count (atom 0)]
    (ls/dosync (dotimes [index 300] (lsa/put! channel index)))
    (with-open [_ (lsa/consume channel
                               (fn [_] (swap! start-count inc) release)
                               {:timeout-ms 1 :prefetch 64 :max-attempts 1 :dead-letter (a/chan (a/dropping-buffer 1))
                                :on-error identity})]
      (wait-until #(= [[43 0 0] 257] [(get-counts channel) @start-count]))
      (.complete release nil)
      (wait-until #(= [[0 0 0] 300] [(get-counts channel) @start-count]))
      (is (= 300 @start-count)))))

(defn- describe-dead-letter [dead-letters]
  (let [delivery (take-value (lsa/deliveries dead-letters))]
    [@delivery (some-> (lsa/get-failure dead-letters delivery) (update :error (juxt ex-message ex-data)))]))

(deftest dead-letter-has-its-last-error-and-unblocks-its-key
  (let [channel-name (create-name)
        channel (lsa/chan *client* channel-name 10)
        dead-letters (open-channel)
        events (atom [])]
    (run! #(lsa/put! channel % {:key 7}) [:bad :good])
    (a/close! channel)
    (await-value
     (.getCompletion
      (lsa/consume channel
                   #(if (= % :bad)
                      (throw (ex-info "no route" {:earlier-count (count @events)}))
                      (swap! events conj %))
                   {:concurrency 4 :max-attempts 3 :retry-delay-ms 1 :dead-letter dead-letters
                    :timeout-ms 600000
                    :on-failure (fn [value _ attempt] (swap! events conj [value attempt]))})))
    (is (= [[:bad 1] [:bad 2] [:bad 3] :good] @events))
    (is (= [:bad {:error ["no route" {:earlier-count 2}] :attempts 3 :channel channel-name :key 7}]
           (describe-dead-letter dead-letters)))))

(deftest last-error-outlasts-a-refused-move-and-its-consumer
  (let [channel (doto (open-channel) (lsa/put! :bad))
        dead-letters (lsa/chan *other-client* (create-name) 1)
        refusal (promise)
        start-consumer #(lsa/consume channel
                                     (fn [_] (throw (ex-info "no route" {:unencodable inc})))
                                     {:max-attempts 1 :retry-delay-ms 1 :dead-letter %
                                      :on-error (fn [error]
                                                  (when (instance? IllegalStateException error)
                                                    (deliver refusal error)))})]
    (with-open [^java.io.Closeable _ (start-consumer (doto (open-channel) a/close!))]
      (await-value refusal))
    (with-open [^java.io.Closeable _ (start-consumer dead-letters)]
      (let [[value {:keys [error attempts]}] (describe-dead-letter dead-letters)]
        (is (= [:bad 1] [value attempts]))
        (is (re-find #"ExceptionInfo: no route .*no encoding" (first error)))))))

(deftest dead-letter-without-an-exception-says-so
  (let [channel (doto (open-channel) (lsa/put! "task"))
        task (take-value channel)
        dead-letters (open-channel)]
    (is (nil? (lsa/get-failure channel task)))
    (lsa/nack! channel task)
    (with-open [_ (lsa/consume channel identity {:max-attempts 1 :dead-letter dead-letters})]
      (let [[_ {:keys [error attempts]}] (describe-dead-letter dead-letters)]
        (is (= [1 :lockstep/delivery-revoked] [attempts (:type (second error))]))))))

(deftest check-of-a-held-value-gives-no-room
  (let [channel (doto (lsa/chan *client* (create-name) 1) (lsa/put! {:id 1}))
        task (take-value channel)
        _ (lsa/put! channel :buffered)
        transaction (ls/dosync-async (and (lsa/held? channel task) (lsa/put! channel :excess)))]
    (is (= ::waiting (deref transaction 1000 ::waiting)))
    (is (= :buffered (take-value channel)))
    (is (true? (await-value transaction)))
    (is (= :excess (take-value channel)))))
