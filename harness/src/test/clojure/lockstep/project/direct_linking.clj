(ns lockstep.project.direct-linking
  "The script of DirectLinkingTest: prints how direct-linked operations end when they fail."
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

(def ^:private takes
  (binding [*compiler-options* {:direct-linking true}]
    (eval '{:take #(a/<!! %)
            :alts #(a/alts!! [(a/chan) %] :priority true)
            :failing-alts #(a/alts!! [% nil] :priority true)})))

(require '[lockstep.async :as lsa] '[lockstep.async.fixtures :refer [await-value wait-until]]
         '[lockstep.core :as ls])

(defn- start-blocked-thread [f]
  (let [outcome (promise)
        thread (doto (Thread. ^Runnable #(deliver outcome (f))) (.setDaemon true) .start)]
    (wait-until #(or (= Thread$State/WAITING (.getState thread))
                     (and (= Thread$State/TIMED_WAITING (.getState thread))
                          (re-find #"takeBlocking" (apply str (.getStackTrace thread))))))
    outcome))

(with-open [^java.io.Closeable client (ls/connect (first *command-line-args*))]
  (doseq [[label take-from] takes]
    (let [channel (lsa/chan client (name label) 1)
          thread (doto (Thread. ^Runnable #(try (take-from channel) (catch Exception _))) .start)]
      (wait-until #(not= Thread$State/RUNNABLE (.getState thread)))
      (doto thread .interrupt .join)
      ;; A clause that is still active gets one of the values, though it may need several rounds.
      (println label "consumed"
               (count (filter nil? (repeatedly 200 #(do (a/>!! channel 1)
                                                        (lsa/get-stats channel)
                                                        (a/poll! channel)))))))))

(let [outcomes (with-open [^java.io.Closeable client (ls/connect (first *command-line-args*))]
                 (let [source (lsa/chan client "source")
                       sink (lsa/chan client "sink")
                       outcomes (mapv (fn [f] (start-blocked-thread #(f source sink))) operations)]
                   (a/poll! source)
                   outcomes))]
  (run! #(println "outcome" (await-value %)) outcomes)
  (shutdown-agents))
