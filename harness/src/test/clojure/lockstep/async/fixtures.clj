(ns lockstep.async.fixtures
  "A cluster and two clients for the tests of one namespace."
  (:require [clojure.core.async :as a]
            [lockstep.async.selection :as selection]
            [lockstep.core :as ls]
            [lockstep.testing :as testing])
  (:import [java.io Closeable]))

(set! *warn-on-reflection* true)

(def ^:dynamic *cluster* nil)
(def ^:dynamic *client* nil)
(def ^:dynamic *other-client* nil)

(def ^:private timeout-ms 60000)

(defn connect-client ^Closeable []
  (ls/connect (testing/servers *cluster*)))

(defn run-with-cluster [run-tests]
  (testing/with-cluster [cluster {:nodes 3 :shards 4}]
    (binding [*cluster* cluster]
      (with-open [client (connect-client)
                  other-client (connect-client)]
        (binding [*client* client
                  *other-client* other-client]
          (run-tests))))))

(defn create-name []
  (str (gensym "channel-")))

(defn await-value
  "Returns the value of the promise or future, or throws instead of waiting forever."
  [pending]
  (let [value (deref pending timeout-ms ::timeout)]
    (when (= ::timeout value)
      (throw (ex-info (str "no value within " timeout-ms " ms") {})))
    value))

(defn take-value
  "Like <!!, but throws instead of waiting forever."
  [port]
  (let [result (promise)]
    (a/take! port #(deliver result %))
    (await-value result)))

(defn wait-until [condition?]
  (await-value (future (while (not (condition?)) (Thread/sleep 5)))))

(defn retry-on-timeout
  "Returns the result of `f`, an idempotent step of the setup on a client with a short timeout."
  [f]
  (loop [remaining-count 30]
    (or (try (f)
             (catch clojure.lang.ExceptionInfo e
               (when-not (and (pos? remaining-count)
                              (#{:lockstep/unavailable :lockstep/outcome-unknown} (:type (ex-data e))))
                 (throw e))))
        (recur (dec remaining-count)))))

(defmacro catch-type
  "Returns the :type of the ex-info that body throws."
  [& body]
  `(try ~@body ::nothing-thrown
        (catch clojure.lang.ExceptionInfo e# (:type (ex-data e#)))))

(defn park-alts
  "Starts an alts! that passes its result to callback, and returns once all its clauses wait."
  [clauses callback]
  (let [executor (reify java.util.concurrent.Executor (execute [_ task] (future (.run task))))
        call (selection/start-alts clauses {} executor callback)]
    (wait-until #(.isParked call))))
