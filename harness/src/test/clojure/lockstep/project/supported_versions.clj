(ns lockstep.project.supported-versions
  "The client of SupportedVersionsTest. Its servers are in another process."
  (:require [clojure.test :as test]
            [lockstep.async.fixtures :as async-fixtures]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as object-fixture]))

(def ^:private test-namespaces
  "They use only clients of the shared cluster. Some also start a cluster in this process."
  '[lockstep.async.port-test lockstep.async.alts-test lockstep.async.failure-test
    lockstep.async.transducer-test lockstep.objects.transaction-test lockstep.objects.validator-test
    lockstep.objects.shipped-code-test lockstep.objects.value-differential-test])

(defn- run-tests [servers]
  (let [connect (fn [& [options]] (ls/connect servers options))]
    (with-open [client (connect) other-client (connect)]
      (with-redefs [async-fixtures/connect-client connect
                    object-fixture/connect connect
                    object-fixture/client client]
        (binding [async-fixtures/*client* client
                  async-fixtures/*other-client* other-client]
          (apply test/run-tests test-namespaces))))))

(defn -main [servers]
  (println "Java" (System/getProperty "java.version") "Clojure" (clojure-version))
  (doseq [test-namespace test-namespaces]
    (require test-namespace)
    (alter-meta! (the-ns test-namespace) dissoc ::test/once-fixtures))
  (let [summary (run-tests servers)]
    (System/exit (if (and (test/successful? summary) (pos? (:pass summary))) 0 1))))
