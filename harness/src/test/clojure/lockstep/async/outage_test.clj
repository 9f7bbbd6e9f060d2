(ns lockstep.async.outage-test
  (:require [clojure.core.async :as a]
            [clojure.test :refer [deftest is use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.async.fixtures
             :refer [*client* *cluster* await-value catch-type create-name retry-on-timeout run-with-cluster take-value]]
            [lockstep.core :as ls]
            [lockstep.testing :as testing]))

(set! *warn-on-reflection* true)

(use-fixtures :once run-with-cluster)

(deftest operations-wait-or-fail-without-effect-while-there-is-no-majority
  (with-open [^java.io.Closeable client (retry-on-timeout #(ls/connect (testing/servers *cluster*) {:timeout-ms 2000}))]
    (let [name (create-name)
          channel (lsa/auto-ack (lsa/chan *client* name 8))
          idle-channel (lsa/chan *client* (create-name))
          short-timeout-channel (retry-on-timeout #(lsa/chan client name))
          consumer (lsa/consume (retry-on-timeout #(lsa/chan client (create-name))) identity)]
      (a/>!! channel :before)
      (run! #(testing/kill-server! *cluster* %) [0 1])
      (let [put (a/go (a/>! channel :during))
            clause (a/go (first (a/alts! [idle-channel (a/chan)])))
            closing (future (.close consumer))]
        (is (#{:lockstep/unavailable :lockstep/outcome-unknown} (catch-type (a/poll! short-timeout-channel))))
        (is (= :timeout (a/alt!! channel :taken (a/timeout 10) :timeout :priority true)))
        (is (= :timeout (a/alt!! [channel [channel :lost]] :ready (a/timeout 10) :timeout)))
        (doseq [clause [channel [channel :lost]]]
          (is (= :lockstep/unavailable (catch-type (a/alts!! [clause] :default :not-ready)))))
        (is (nil? (await-value closing)))
        (is (nil? (a/poll! put)))
        (run! #(testing/restart-server! *cluster* %) [0 1])
        (is (true? (take-value put)))
        (a/put! idle-channel :after)
        (is (= :after (take-value clause)))
        (a/close! channel)
        (is (= #{:before :during} (set (take-value (a/into [] channel)))))))))

(deftest concurrent-add-watch-calls-share-a-timeout
  (with-open [^java.io.Closeable client (retry-on-timeout #(ls/connect (testing/servers *cluster*) {:timeout-ms 2000}))]
    (let [target (ls/atom client (create-name))
          call-count 8
          catch-failure #(try (add-watch target :key vector) (catch clojure.lang.ExceptionInfo e e))
          own-timeout? #(not (re-find #"tryReplaceCallback" (apply str (.getStackTrace ^Throwable %))))]
      (run! #(testing/kill-server! *cluster* %) [0 1])
      (let [failures (mapv deref (vec (repeatedly call-count #(future (catch-failure)))))]
        (run! #(testing/restart-server! *cluster* %) [0 1])
        (is (= #{:lockstep/unavailable} (set (map (comp :type ex-data) failures))))
        (is (< 0 (count (filter own-timeout? failures)) call-count))))))
