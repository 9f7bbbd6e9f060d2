(ns lockstep.async.order-test
  "Takes that lose, time out or are interrupted leave a channel in order."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value create-name park-alts take-value wait-until]]
            [lockstep.core :as ls])
  (:import [java.io Closeable]
           [java.time Duration]
           [java.util.concurrent CompletableFuture CompletionException TimeUnit]
           [lockstep.async ReplyGate]
           [lockstep.client.channel Delivery RemoteChannel]))

(set! *warn-on-reflection* true)

(def ^:private ^:dynamic ^ReplyGate *gate* nil)

(use-fixtures :once
  (fn [run-tests]
    (with-open [gate (ReplyGate.)
                cluster (.startCluster gate)
                ^Closeable client (ls/connect (.getServerList cluster))
                ^Closeable other-client (ls/connect (.getServerList cluster))]
      (binding [*gate* gate *client* client *other-client* other-client]
        (run-tests)))))

(defn- select-with-late-reply
  "Runs alts!! on local-clause and a channel of values, and calls action while the reply is withheld."
  [local-clause values action]
  (let [channel (lsa/chan *client* (create-name) 4)
        result (promise)
        thread (Thread. #(deliver result (a/alts!! [local-clause channel] :priority true)))]
    (run! #(a/>!! channel %) values)
    (.holdReplies *gate*)
    (try
      (.start thread)
      (wait-until #(not (#{Thread$State/RUNNABLE Thread$State/BLOCKED} (.getState thread))))
      (let [actor (doto (Thread. ^Runnable action) .start)]
        (wait-until #(#{Thread$State/WAITING Thread$State/TERMINATED} (.getState actor))))
      (finally (.releaseReplies *gate*)))
    (await-value result)))

(deftest take-whose-reply-is-late-wins-and-the-local-clause-consumes-nothing
  (let [run-trial (fn []
                    (let [local (a/chan 1)
                          [value] (select-with-late-reply local [:remote] #(a/>!! local :local))]
                      [value (a/poll! local)]))]
    ;; A pause of this process can make one poll time out.
    (is (some #{[:remote :local]} (repeatedly 10 run-trial)))))

(deftest local-clause-wins-after-an-empty-poll
  (let [local (a/chan)]
    (is (= [:value local] (select-with-late-reply local [] #(a/put! local :value))))
    (is (= [:value local] (select-with-late-reply local [] #(or (a/offer! local :value) (a/put! local :missed)))))
    (is (= [true local] (select-with-late-reply [local :value] [] #(a/take! local identity))))
    (is (= [nil local] (select-with-late-reply local [] #(a/close! local))))))

(deftest timer-thread-passes-a-call-that-polls
  (let [run-trial (fn []
                    (let [timeout (a/timeout 200)
                          later-timeout (a/timeout 300)
                          await-timeout #(take-value later-timeout)]
                      (first (select-with-late-reply timeout [:remote] await-timeout))))]
    (is (some #{:remote} (repeatedly 10 run-trial))))
  (let [timeout (a/timeout 200)]
    (is (= [nil timeout] (select-with-late-reply timeout [] #(take-value (a/timeout 400)))))))

(deftest ready-channel-is-not-starved-by-a-ready-local-one
  (dotimes [_ 10]
    (let [channel (lsa/auto-ack (lsa/chan *client* (create-name) 1))
          local (doto (a/promise-chan) (a/>!! :local))
          unrelated (lsa/chan *client* (create-name))
          counter (ls/atom *client* (create-name) 0)
          signal (a/chan)]
      (park-alts [channel signal] identity)
      (a/close! signal)
      (a/>!! (lsa/chan *other-client* (str (.getName ^RemoteChannel channel))) :remote)
      ;; Notices arrive between the calls, and each commit bounds their delay.
      (is (some (fn [index]
                  (if (zero? (mod index 20)) (lsa/get-stats unrelated) @counter)
                  (= :remote (first (a/alts!! [channel local]))))
                (range 2000))))))

(defn- start-producer [channel-name value-count]
  (let [channel (lsa/chan *other-client* channel-name 64)]
    (future (doseq [pair (partition 2 (range value-count))]
              (a/put! channel (first pair))
              (a/>!! channel (second pair)))
            (a/close! channel))))

(deftest one-taker-gets-values-in-order-although-its-takes-time-out
  (doseq [take-briefly [(fn [^RemoteChannel channel] (.take channel (Duration/ofNanos 100000)))
                        (fn [^RemoteChannel channel]
                          (try (.join ^CompletableFuture (.orTimeout (.takeAsync channel) 100 TimeUnit/MICROSECONDS))
                               (catch CompletionException _ nil)))]]
    (let [channel-name (doto (create-name) (start-producer 400))
          ^RemoteChannel channel (lsa/auto-ack (lsa/chan *client* channel-name))
          deliveries (remove nil? (repeatedly 20000 #(or (take-briefly channel) (.poll channel))))]
      (is (= (range 400) (map #(.getValue ^Delivery %) (take 400 deliveries)))))))

(deftest interrupted-takes-lose-and-reorder-nothing
  (let [channel-name (create-name)
        producer (start-producer channel-name 1000)
        [interrupted steady] (map #(lsa/auto-ack (lsa/chan % channel-name)) [*client* *other-client*])
        steady-values (a/into [] steady)
        other-values (atom [])]
    (while (not (realized? producer))
      (let [thread (Thread. #(try (some->> (a/<!! interrupted) (swap! other-values conj))
                                  (catch InterruptedException _ nil)))]
        (.start thread)
        (while (= Thread$State/RUNNABLE (.getState thread)) (Thread/yield))
        (doto thread .interrupt .join)))
    (let [values (take-value steady-values)]
      (is (= (sort values) values))
      (is (= (range 1000) (sort (concat values @other-values)))))))

(deftest transaction-follows-the-puts-of-its-client-while-the-client-holds-a-value
  (doseq [acknowledges? [false true]
          call [#(%) (comp await-value future-call)]]
    (let [channel (doto (lsa/chan *client* (create-name) 100) (lsa/put! {:id 1}))
          task (take-value channel)
          padding (apply str (repeat 1000000 "x"))]
      (dotimes [_ 30] (a/put! channel padding))
      (call #(if acknowledges?
               (ls/dosync (lsa/ack! channel task) (lsa/put! channel :end))
               (ls/dosync (lsa/put! channel :end))))
      (let [port (lsa/auto-ack channel)]
        (is (= 30 (count (take-while string? (repeatedly #(take-value port)))))))
      (lsa/delete! channel))))

(deftest close-keeps-the-puts-that-wait-in-the-client
  (doseq [[xform put-count] [[nil 9001] [(filter odd?) 18001]]]
    (let [channel-name (create-name)
          channel (lsa/chan *client* channel-name 1 xform)
          plain (lsa/chan *client* channel-name)
          results (atom [])
          values (atom [])]
      (dotimes [index put-count] (a/put! channel index #(swap! results conj %)))
      (a/close! channel)
      (a/close! plain)
      (is (= [false false false]
             [(a/>!! (lsa/chan *client* channel-name) :late) (a/offer! plain :late) (a/put! plain :late)]))
      (await-value (.getCompletion (lsa/consume (lsa/chan *other-client* channel-name)
                                                #(swap! values conj %)
                                                {:prefetch 1000})))
      (is (true? (= (into [] (or xform identity) (range put-count)) @values)))
      (wait-until #(= put-count (count @results)))
      (is (= #{true} (set @results))))))
