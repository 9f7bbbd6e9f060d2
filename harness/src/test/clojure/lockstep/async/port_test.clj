(ns lockstep.async.port-test
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value catch-type connect-client create-name
                     run-with-cluster take-value wait-until]]
            [lockstep.core :as ls]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- open-pair
  "Returns handles of two clients to one new channel."
  [buffer]
  (let [name (create-name)]
    [(lsa/chan *client* name buffer) (lsa/chan *other-client* name buffer)]))

(defn- open-auto-ack [& arguments]
  (lsa/auto-ack (apply lsa/chan *client* (create-name) arguments)))

(deftest pipelined-puts-keep-their-order
  (let [[writer reader] (open-pair 16)
        values (range 500)]
    (run! #(a/put! writer %) values)
    (a/close! writer)
    (is (= values (take-value (a/into [] (lsa/auto-ack reader)))))
    (is (false? (a/put! writer :late)))
    (is (false? (a/>!! reader :late)))))

(deftest puts-beyond-the-parked-limit-precede-the-close
  (let [[writer reader] (open-pair 8)
        total (atom 0)]
    (dotimes [index 10000] (a/put! writer index))
    (let [consumer (lsa/consume reader #(swap! total + %) {:concurrency 4 :prefetch 500})]
      (a/close! writer)
      (await-value (.getCompletion consumer)))
    (is (= (reduce + (range 10000)) @total))))

(deftest an-unbuffered-put-waits-for-a-taker
  (let [[writer reader] (open-pair nil)
        result (promise)]
    (is (nil? (a/offer! writer 1)))
    (a/put! writer 2 #(deliver result %))
    (is (nil? (a/offer! writer 3)))
    (is (not (realized? result)))
    (is (= 2 (take-value reader)))
    (is (true? (await-value result)))))

(deftest false-is-a-value-and-nil-is-refused
  (let [channel (open-auto-ack 2)]
    (is (thrown? IllegalArgumentException (a/>!! channel nil)))
    (a/>!! channel false)
    (is (= [false channel] (a/alts!! [channel] :default :none)))))

(deftest bad-values-are-refused-on-the-calling-thread
  (let [channel (open-auto-ack 2)]
    (is (= :lockstep/function-rejected (catch-type (a/>!! channel (Object.)))))
    (is (= :lockstep/limit-exceeded (catch-type (a/>!! channel (byte-array (* 5 1024 1024))))))
    (is (nil? (a/poll! channel)))))

(deftest parked-go-blocks-hold-no-threads
  (let [channel (open-auto-ack 64)
        results (a/chan 2000)
        park-count (atom 0)
        initial-thread-count (Thread/activeCount)]
    (dotimes [index 2000]
      (a/go (swap! park-count inc) (a/>! results (a/<! channel)))
      (when (zero? (mod (inc index) 50))
        (wait-until #(> @park-count index))))
    (is (< (- (Thread/activeCount) initial-thread-count) 500))
    (dotimes [index 2000] (a/put! channel index))
    (is (= (range 2000) (sort (take-value (a/into [] (a/take 2000 results))))))))

(deftest a-value-is-redelivered-only-if-given-back-or-its-taker-ends
  (let [name (create-name)
        channel (lsa/chan *client* name 4)]
    (run! #(a/>!! channel %) [{:id 1} {:id 2}])
    (let [second-task (with-open [worker (connect-client)]
                        (let [worker-channel (lsa/chan worker name)]
                          (lsa/nack! worker-channel (take-value worker-channel))
                          (is (= {:id 1} (take-value worker-channel)))
                          (let [task (take-value channel)]
                            (is (= [{:id 2} nil] [task (a/poll! channel)]))
                            task)))
          first-task (take-value channel)]
      (is (= [{:id 1} 3] [first-task (lsa/delivery-count channel first-task)]))
      (lsa/ack! channel first-task)
      (await-value (lsa/ack-async! channel second-task))
      (is (= :lockstep/delivery-revoked (catch-type (lsa/ack! channel first-task)))))))

(deftest an-acknowledgement-finishes-the-identical-value
  (let [channel (lsa/chan *client* (create-name) 4)]
    (a/>!! channel (with-meta [:equal] {:index 1}))
    (a/>!! channel (with-meta [:equal] {:index 2}))
    (let [first-value (take-value channel)]
      (lsa/ack! channel (take-value channel))
      (lsa/nack! channel first-value))
    (is (= {:index 1} (meta (take-value channel))))))

(deftest a-closed-channel-ends-only-when-other-holders-have-finished
  (let [[holder waiter] (open-pair 2)
        result (promise)]
    (a/>!! holder "task")
    (a/close! holder)
    (let [task (take-value holder)]
      (a/take! waiter #(deliver result %))
      (lsa/nack! holder task))
    (is (= "task" (await-value result)))
    (lsa/ack! waiter @result)
    (is (nil? (take-value holder)))))

(deftest losing-clauses-consume-and-put-nothing
  (doseq [buffer [nil 1]]
    (let [[channel other] (open-pair buffer)]
      (is (= :timeout (a/alt!! channel :taken (a/timeout 20) :timeout)))
      (when buffer
        (a/>!! channel :first)
        (is (= :timeout (a/alt!! [[channel :lost]] :put (a/timeout 20) :timeout))))
      (a/put! channel :second)
      (a/close! channel)
      (is (= (if buffer [:first :second] [:second])
             (take-value (a/into [] (lsa/auto-ack other))))))))

(deftest take-clause-meets-the-put-of-another-client-on-an-unbuffered-channel
  (let [[writer reader] (open-pair nil)
        port (lsa/auto-ack reader)
        put (a/go (a/>! writer :value))]
    (is (= :value (take-value (a/go (first (a/alts! [port (a/chan)]))))))
    (is (true? (take-value put)))
    (let [ending (a/go (a/alts! [port (a/chan)]))]
      (a/close! writer)
      (is (= [nil port] (take-value ending))))))

(deftest racing-clauses-conserve-values-and-their-order
  (let [[writer reader] (open-pair 2)
        port (lsa/auto-ack reader)
        accepted (a/thread
                   (let [values (filterv #(a/alt!! [[writer %]] true (a/timeout 1) false) (range 400))]
                     (a/close! writer)
                     values))
        taken (a/go-loop [values []]
                (let [[value source] (a/alts! [port (a/timeout 1)])]
                  (cond value (recur (conj values value))
                        (= port source) values
                        :else (recur values))))
        expected (take-value accepted)]
    (is (seq expected))
    (is (= expected (take-value taken)))))

(deftest every-take-gets-the-promised-value
  (let [name (create-name)
        channel (lsa/promise-chan *client* name)
        results (doall (repeatedly 5000 promise))]
    (doseq [result results] (a/take! channel #(deliver result %)))
    (is (nil? (a/poll! channel)))
    (a/>!! (lsa/promise-chan *other-client* name) :first)
    (a/>!! channel :second)
    (a/close! channel)
    (is (= #{:first} (set (map await-value results))))
    (is (= :first (a/poll! channel) (take-value channel)))
    (is (nil? (lsa/ack! channel :first)))))

(deftest transducers-behave-as-in-core-async
  (doseq [xform [(comp (filter odd?) (map inc)) (remove odd?) (keep #{1 2}) (replace {1 :one}) (mapcat range)
                 (map #(/ 6 (- % 3)))]]
    (let [run (fn [channel]
                (let [accepted (mapv #(if (even? %) (a/>!! channel %) (a/offer! channel %)) (range 7))]
                  (a/close! channel)
                  [accepted (take-value (a/into [] channel))]))
          ex-handler (constantly :failed)]
      (is (= (run (a/chan 32 xform ex-handler)) (run (open-auto-ack 32 xform ex-handler)))))))

(deftest combinators-work-through-auto-ack
  (let [source (open-auto-ack 4)
        target (open-auto-ack 4)
        multiple (a/mult target)
        taps (doall (repeatedly 2 #(a/into [] (a/tap multiple (a/chan)))))]
    (a/pipeline 4 target (map inc) source)
    (a/onto-chan! source (range 40))
    (is (= (repeat 2 (range 1 41)) (map take-value taps)))))

(deftest handles-travel-unless-they-have-local-behaviour
  (let [[requests remote-requests] (open-pair 1)
        replies (lsa/chan *client* (create-name) 1)]
    (a/>!! requests {:reply-to replies})
    (a/>!! (:reply-to (take-value remote-requests)) :reply)
    (is (= :reply (take-value replies)))
    (a/>!! requests (lsa/auto-ack replies))
    (is (.isAutoAck ^lockstep.value.Handle (take-value remote-requests)))
    (is (= :lockstep/function-rejected
           (catch-type (a/>!! requests (lsa/chan *client* (create-name) 1 (map inc))))))))

(deftest a-transaction-acknowledges-and-puts-all-or-nothing
  (let [input (lsa/chan *client* (create-name) 4)
        output (lsa/chan *client* (create-name) 4)
        total (ls/ref *client* (create-name) 0)]
    (a/>!! input {:amount 5})
    (let [task (take-value input)
          process (fn [fail?]
                    (ls/dosync
                     (alter total + (:amount task))
                     (lsa/put! output (:amount task))
                     (lsa/ack! input task)
                     (when fail? (throw (ex-info "failed" {:type ::failed})))))]
      (is (= ::failed (catch-type (process true))))
      (is (= [0 nil] [@total (a/poll! output)]))
      (process false)
      (is (= :lockstep/delivery-revoked (catch-type (process false))))
      (is (= [5 5 nil] [@total (a/poll! output) (a/poll! output)])))))

(deftest waiting-operations-end-with-the-deletion-of-the-channel
  (let [[channel other] (open-pair nil)
        take (a/go [(a/<! other)])]
    (lsa/delete! channel)
    (is (= [nil] (take-value take)))
    (is (false? (a/>!! other 1)))))

(deftest alts-over-many-channels-sees-every-completed-put-in-priority-order
  (let [names (repeatedly 12 create-name)
        channels (mapv #(lsa/auto-ack (lsa/chan *client* % 4)) names)
        writers (mapv #(lsa/chan *other-client* % 4) names)
        select #(first (a/alts!! channels :priority true :default :none))
        random (java.util.Random. 1)]
    (dotimes [_ 30]
      (let [indexes (distinct (repeatedly 2 #(.nextInt random 12)))]
        (doseq [index indexes]
          (a/>!! (writers index) index))
        (is (= (concat (sort indexes) [:none]) (repeatedly (inc (count indexes)) select)))))
    (a/close! (writers 9))
    (is (= [nil (channels 9)] (a/alts!! channels :default :none)))))

(deftest many-values-are-acknowledged-in-any-order
  (doseq [[create-value convert-port] [[(fn [id] {:id id}) identity]
                                       [(fn [id] [(mod id 7)]) identity]
                                       [(constantly :tick) lsa/deliveries]]]
    (let [channel (convert-port (lsa/chan *client* (create-name) 300))
          _ (dotimes [id 300] (a/put! channel (create-value id)))
          values (mapv await-value (mapv (fn [_] (doto (promise) (->> (a/take! channel)))) (range 300)))
          [singles batch] (split-at 200 (reverse values))]
      (run! await-value (mapv #(lsa/ack-async! channel %) singles))
      (ls/dosync (run! #(lsa/ack! channel %) batch))
      (is (= :lockstep/delivery-revoked (catch-type (lsa/ack! channel (first values))))))))
