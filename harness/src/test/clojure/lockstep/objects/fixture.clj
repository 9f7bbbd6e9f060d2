(ns lockstep.objects.fixture
  "One cluster and one client for the tests of a namespace."
  (:require [lockstep.core :as ls])
  (:import (lockstep.testing TestCluster)))

(set! *warn-on-reflection* true)

(def cluster nil)
(def client nil)

(defn connect
  (^java.io.Closeable [] (connect nil))
  (^java.io.Closeable [options] (ls/connect (.getServerList ^TestCluster cluster) options)))

(defn with-client [run-tests]
  (with-open [started (TestCluster/start)]
    (with-redefs [cluster started]
      (with-open [connected (connect)]
        (with-redefs [client connected]
          (run-tests))))))

(defn generate-name [] (str (gensym "object/")))

(defn create-atom [value & options] (apply ls/atom client (generate-name) value options))

(defn create-ref [value & options] (apply ls/ref client (generate-name) value options))

(defmacro catch-exception
  "Returns what `body` throws, or nil."
  [& body]
  `(try ~@body nil (catch Throwable e# e#)))

(defmacro catch-error-type [& body]
  `(:type (ex-data (catch-exception ~@body))))

(defn wait-until
  "Returns whether `condition` became true within 30 s."
  [condition]
  (loop [remaining-polls 6000]
    (cond (condition) true
          (zero? remaining-polls) false
          :else (do (Thread/sleep 5) (recur (dec remaining-polls))))))

(defn call-in-turkish
  "Calls `f` while the default locale is one in which the lower case of I has no dot."
  [f]
  (let [locale (java.util.Locale/getDefault)]
    (java.util.Locale/setDefault (java.util.Locale/forLanguageTag "tr-TR"))
    (try (f) (finally (java.util.Locale/setDefault locale)))))
