(ns lockstep.testing-test
  (:require [clojure.test :refer [deftest is]]
            [lockstep.core :as ls]
            [lockstep.testing :as testing])
  (:import (lockstep.local FileTrees)
           (lockstep.transport CredentialRole)))

(set! *warn-on-reflection* true)

(deftest keeps-a-counter-while-servers-fail
  (testing/with-cluster [cluster]
    (with-open [client (ls/connect (testing/servers cluster))]
      (let [counter (ls/atom client "counter" 0)
            killed (testing/find-leader cluster "counter")]
        (testing/kill-server! cluster killed)
        (is (= 1 (swap! counter inc)))
        (testing/restart-server! cluster killed)
        (testing/await-healthy cluster)
        (let [frozen (testing/find-leader cluster "counter")]
          (testing/freeze-server! cluster frozen)
          (is (= 2 (swap! counter inc)))
          (testing/resume-server! cluster frozen))
        (testing/await-healthy cluster)
        (is (= 2 @counter))))))

(deftest rebuilds-a-server-with-an-empty-disk
  (testing/with-cluster [cluster {:shards 2 :properties {:taker-timeout-ms 1000}}]
    (with-open [client (ls/connect (testing/servers cluster))]
      (let [counter (ls/atom client "counter" 41)]
        (testing/kill-server! cluster 0)
        (FileTrees/deleteRecursively (.getDataDirectory cluster 0))
        (testing/restart-server! cluster 0)
        (testing/await-healthy cluster)
        (testing/kill-server! cluster 1)
        (is (= 42 (swap! counter inc)))))))

(deftest connects-over-tls-only-with-a-client-credential
  (testing/with-cluster [cluster {:tls? true}]
    (let [servers (testing/servers cluster)]
      (with-open [client (ls/connect servers {:tls (testing/client-credential cluster)})]
        (is (= 1 (swap! (ls/atom client "counter" 0) inc))))
      (is (thrown-with-msg? Exception #"requires TLS" (ls/connect servers {:timeout-ms 2000})))
      (is (thrown-with-msg?
           Exception #"does not have the role client"
           (ls/connect servers {:tls (.getCredentialFile cluster CredentialRole/NODE)}))))))

(deftest refuses-an-unknown-option
  (is (thrown-with-msg? IllegalArgumentException #"unknown cluster option :node\b"
                        (testing/start-cluster {:node 1}))))
