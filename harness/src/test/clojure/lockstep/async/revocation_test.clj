(ns lockstep.async.revocation-test
  "A prefetched value that was revoked starts no handler."
  (:require [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *other-client* await-value create-name run-with-cluster wait-until]]
            [lockstep.core :as ls])
  (:import [lockstep.client.channel Delivery]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(defn- list-handled-values
  "Puts 8 values on target, and calls revoke! while the first runs and a consumer of source has
  prefetched the others. Returns the values that started afterwards, up to :marker or the end."
  [target source revoke!]
  (let [[first-delivery release] (repeatedly promise)
        handled (atom [])]
    (dotimes [index 8] (lsa/put! target index))
    (with-open [consumer (lsa/consume (lsa/deliveries source)
                                      #(if (deliver first-delivery %) @release (swap! handled conj @%))
                                      {:prefetch 16 :on-error identity})]
      (try
        (wait-until #(and (realized? first-delivery) (= 8 (:held (lsa/get-stats source)))))
        (revoke! @first-delivery)
        (finally (deliver release nil)))
      (wait-until #(or (some #{:marker} @handled) (.isDone (.getCompletion consumer))))
      @handled)))

(defn- open-topic [client topic-name]
  (lsa/topic client topic-name {:partitions 2}))

(deftest seek-revokes-the-prefetched-and-the-running-values
  (doseq [client [*client* *other-client*]]
    (let [topic-name (create-name)
          topic (open-topic *client* topic-name)
          subscription (lsa/subscribe topic "reader")]
      (is (= [:marker]
             (list-handled-values topic subscription
                                  (fn [^Delivery running]
                                    (lsa/seek! (lsa/subscribe (open-topic client topic-name) "reader") :latest)
                                    (when-not (identical? client *client*)
                                      ;; Its reply follows the notice of the seek.
                                      (lsa/get-stats subscription))
                                    (is (.isRevoked running))
                                    (lsa/put! topic :marker))))))))

(deftest deletion-revokes-the-prefetched-values
  (doseq [delete! [#(lsa/unsubscribe! % "reader") ls/delete!]]
    (let [topic (open-topic *client* (create-name))]
      (is (= [] (list-handled-values topic (lsa/subscribe topic "reader") (fn [_] (delete! topic)))))))
  (let [channel (lsa/chan *client* (create-name) 8)]
    (is (= [] (list-handled-values channel channel (fn [_] (lsa/delete! channel)))))))
