(ns lockstep.project.direct-linking
  "The script of DirectLinkingTest: prints how waiting operations end when their client closes."
  (:require [clojure.core.async :as a]))

(set! *warn-on-reflection* true)

(defmacro catch-type [form]
  `(try ~form (catch clojure.lang.ExceptionInfo e# (:type (ex-data e#)))))

(def ^:private operations
  (binding [*compiler-options* {:direct-linking true}]
    (eval '[(fn [source _] (catch-type (a/<!! source)))
            (fn [_ sink] (catch-type (a/>!! sink 1)))
            (fn [source sink] (catch-type (a/alts!! [source [sink 1]])))
            (fn [source _] (a/<!! (a/go (catch-type (a/<! source)))))
            (fn [_ sink] (a/<!! (a/go (catch-type (a/>! sink 1)))))
            (fn [source sink] (a/<!! (a/go (catch-type (a/alts! [source [sink 1]])))))])))

(require '[lockstep.async :as lsa] '[lockstep.async.fixtures :refer [await-value wait-until]]
         '[lockstep.core :as ls])

(defn- start-blocked-thread [f]
  (let [outcome (promise)
        thread (doto (Thread. ^Runnable #(deliver outcome (f))) (.setDaemon true) .start)]
    (wait-until #(= Thread$State/WAITING (.getState thread)))
    outcome))

(let [outcomes (with-open [^java.io.Closeable client (ls/connect (first *command-line-args*))]
                 (let [source (lsa/chan client "source")
                       sink (lsa/chan client "sink")
                       outcomes (mapv (fn [f] (start-blocked-thread #(f source sink))) operations)]
                   (a/poll! source)
                   outcomes))]
  (run! #(println "outcome" (await-value %)) outcomes)
  (shutdown-agents))
