(ns lockstep.async.late-reply-test
  "Operations whose reply arrives after the client's timeout, or after an interrupt."
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* await-value create-name retry-on-timeout take-value wait-until]]
            [lockstep.core :as ls])
  (:import [java.io Closeable]
           [lockstep.async ReplyGate]
           [lockstep.client.channel RemoteChannel]
           [lockstep.objects SampleTypes$Priority]))

(set! *warn-on-reflection* true)

(def ^:private ^:dynamic ^ReplyGate *gate* nil)
(def ^:private ^:dynamic *short-timeout-client* nil)

(use-fixtures :once
  (fn [run-tests]
    (with-open [gate (ReplyGate.)
                cluster (.startCluster gate)
                ^Closeable client (ls/connect (.getServerList cluster))
                ^Closeable short-timeout-client (ls/connect (.getServerList cluster) :timeout-ms 3000)]
      (binding [*gate* gate *client* client *short-timeout-client* short-timeout-client]
        (run-tests)))))

(defn- resolve-late-reply
  "Withholds the reply to operation until it has thrown, and returns its resolved outcome."
  [operation]
  (.holdReplies *gate*)
  (ls/resolve-outcome (try (operation)
                           (catch Exception e e)
                           (finally (.releaseReplies *gate*)))))

(defn- open-channel [& values]
  (let [channel-name (create-name)]
    (run! (partial lsa/put! (lsa/chan *client* channel-name 4)) values)
    (retry-on-timeout #(lsa/chan *short-timeout-client* channel-name))))

(deftest run-that-asks-for-a-class-resolves-as-not-applied
  (doseq [update! [#(swap! % (fn [value] [value])) #(ls/dosync (swap! % vector))]]
    (let [atom-name (create-name)
          _ (doto (ls/atom *client* atom-name 0) update! (reset! SampleTypes$Priority/LOW))
          priority (ls/atom *short-timeout-client* atom-name)]
      (is (= :lockstep/not-applied (resolve-late-reply #(update! priority)))))))

(deftest resolved-acknowledgement-ends-its-delivery
  (let [channel (lsa/deliveries (open-channel :permit :permit))
        permit (take-value channel)]
    (is (nil? (resolve-late-reply #(lsa/ack! channel permit))))
    (is (false? (lsa/held? channel permit)))
    (is (nil? (lsa/ack! channel (take-value channel))))))

(deftest unanswered-poll-throws-and-its-value-is-redelivered
  (doseq [poll [a/poll! #(a/alts!! [% (a/timeout 10)] :priority true) #(a/alts!! [%] :default :none)]]
    (let [channel (open-channel {:id 1})]
      (lsa/get-stats channel)
      (is (= :lockstep/not-applied (resolve-late-reply #(poll channel))))
      (is (= 2 (lsa/delivery-count channel (take-value channel)))))))

(deftest resolved-channel-operations-return-their-usual-results
  (let [channel-name (create-name)
        channel (lsa/chan *short-timeout-client* channel-name 1)]
    (is (= channel (resolve-late-reply #(lsa/chan *short-timeout-client* channel-name 1))))
    (is (= (lsa/get-stats channel) (resolve-late-reply #(lsa/get-stats channel))))
    (is (nil? (resolve-late-reply #(lsa/delete! channel))))))

(deftest put-is-sent-although-the-check-for-a-closed-channel-times-out
  (let [channel-name (create-name)
        channel (retry-on-timeout #(lsa/chan *short-timeout-client* channel-name 1))
        result (promise)]
    (lsa/delete! (lsa/chan *client* channel-name))
    (is (false? (a/>!! channel :refused)))
    (lsa/chan *client* channel-name 1)
    (.holdReplies *gate*)
    (try (a/put! channel :sent #(deliver result %))
         (finally (.releaseReplies *gate*)))
    (is (true? (await-value result)))
    (is (= :sent (take-value channel)))))

(deftest resolved-offer-and-close-return-their-usual-results
  (let [^RemoteChannel channel (open-channel 1 2 3 4)]
    (is (nil? (resolve-late-reply #(a/offer! channel 5))))
    (is (false? (resolve-late-reply #(.offer channel 5))))
    (is (false? (resolve-late-reply #(.isClosed channel))))
    (is (nil? (resolve-late-reply #(a/close! channel))))
    (lsa/delete! channel)
    (is (false? (resolve-late-reply #(a/offer! channel 5))))))

(deftest interrupt-does-not-fail-an-operation-that-is-answered
  (let [counter (doto (ls/atom *client* (create-name) 0) (swap! inc))
        outcome (promise)
        thread (Thread. ^Runnable #(deliver outcome [(try (swap! counter inc) (catch Exception e e))
                                                     (Thread/interrupted)]))]
    (.holdReplies *gate*)
    (try
      (.start thread)
      (wait-until #(= Thread$State/WAITING (.getState thread)))
      (.interrupt thread)
      (wait-until #(#{Thread$State/TIMED_WAITING Thread$State/TERMINATED} (.getState thread)))
      (finally (.releaseReplies *gate*)))
    (is (= [2 true] (await-value outcome)))))

(def ^:private ^:dynamic *label-prefix* "root")

(defrecord Label [id]
  Object
  (toString [_] (str *label-prefix* id)))

(deftest requested-class-reads-the-bindings-of-the-caller
  (doseq [update-async! [#(ls/swap-async! % (fn [label] (str label)))
                         #(ls/dosync-async (swap! % str))]]
    (let [label (ls/atom *client* (create-name) (->Label 1))]
      (is (= "bound1" (await-value (binding [*label-prefix* "bound"] (update-async! label))))))))

(deftest closing-consumer-returns-the-attempt-whose-start-is-in-flight
  (let [channel (open-channel 1 2)
        [first-run second-run] (repeatedly promise)
        options {:prefetch 1 :max-attempts 1 :dead-letter (open-channel) :on-error identity}]
    (try
      (with-open [_ (lsa/consume channel
                                 (fn [value]
                                   (lsa/ack! channel value)
                                   (.holdReplies *gate*)
                                   (deliver first-run value))
                                 options)]
        (is (= 1 (await-value first-run))))
      (finally (.releaseReplies *gate*)))
    (with-open [_ (lsa/consume channel #(deliver second-run %) options)]
      (is (= 2 (await-value second-run))))))

(deftest resolved-object-operations-return-their-usual-results
  (let [atom-name (create-name)
        ^lockstep.handle.AtomHandle parcels (ls/atom *short-timeout-client* atom-name)
        clear (reify lockstep.handle.UpdateFunction (apply [_ _] []))]
    (doto ^lockstep.handle.AtomHandle (ls/atom *client* atom-name nil)
      (.getAndUpdate clear)
      (reset! [:first :second]))
    (retry-on-timeout #(deref parcels))
    (is (= parcels (resolve-late-reply #(ls/atom *short-timeout-client* atom-name 0))))
    (is (= parcels (resolve-late-reply #(deref (ls/atom-async *short-timeout-client* atom-name 0)))))
    (is (false? (resolve-late-reply #(ls/create! parcels 0))))
    (is (= [:first :second] (resolve-late-reply #(.getAndUpdate parcels clear))))))
