(ns lockstep.project.direct-linking
  "The script of DirectLinkingTest: prints how direct-linked operations end when they fail."
  (:require [clojure.core.async :as a]
            [clojure.core.async.impl.protocols :as impl]))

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

(defn join-channel
  "Like <!!, but ignores interrupts."
  [channel]
  (let [result (java.util.concurrent.CompletableFuture.)]
    (a/take! channel #(.complete result %))
    (.join result)))

(def ^:private takes
  (binding [*compiler-options* {:direct-linking true}]
    (eval '{:take #(a/<!! %)
            :alts #(a/alts!! [(a/chan) %] :priority true)
            :failing-alts #(a/alts!! [% nil] :priority true)
            :failing-go-alts #(join-channel (a/go (a/alts! [% nil] :priority true)))
            :caught-go-alts #(let [caught (a/chan)]
                               (a/go (try (a/alts! [% nil] :priority true)
                                          (catch Exception _ (a/close! caught) (a/<! (a/chan)))))
                               (join-channel caught))})))

(def ^:private selections
  (binding [*compiler-options* {:direct-linking true}]
    (eval '[#(a/thread (a/alts!! % :priority true)) #(a/go (a/alts! % :priority true))])))

(def ^:private block-starters
  (binding [*compiler-options* {:direct-linking true}]
    (eval '[#(a/go (%))
            #(a/go (a/<! (a/timeout 20)) (%))
            #(a/thread (%))
            #(a/io-thread (%))
            #(a/go (a/thread (%)))
            #(a/thread (a/go (%)))])))

(require '[lockstep.async :as lsa] '[lockstep.async.fixtures :refer [await-value take-value wait-until]]
         '[lockstep.core :as ls])

;; A stack trace could otherwise interleave with a line of the output.
(Thread/setDefaultUncaughtExceptionHandler
 (reify Thread$UncaughtExceptionHandler (uncaughtException [_ _ _])))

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
                                                        (a/poll! channel))))))))
  (doseq [select selections]
    (let [channel (lsa/chan client "selected" 1)
          polled (promise)
          result (select [channel (reify impl/ReadPort (take! [_ _] (deliver polled true) nil))])]
      (await-value polled)
      (a/>!! channel :later)
      (println "selected" (first (take-value result)))))
  (doseq [start-block block-starters
          body [#(throw (ex-info "failed" {})) (constantly nil) (constantly :result)]]
    (let [channel (doto (lsa/chan client (str (gensym "handled")) 1) (lsa/put! :task) a/close!)
          dead-letters (a/chan 1)]
      (await-value (.getCompletion (lsa/consume channel (fn [_] (start-block body))
                                                :max-attempts 1 :dead-letter dead-letters)))
      (println "dead letter" (a/poll! dead-letters)))))

(let [outcomes (with-open [^java.io.Closeable client (ls/connect (first *command-line-args*))]
                 (let [source (lsa/chan client "source")
                       sink (lsa/chan client "sink")
                       outcomes (mapv (fn [f] (start-blocked-thread #(f source sink))) operations)]
                   (a/poll! source)
                   outcomes))]
  (run! #(println "outcome" (await-value %)) outcomes)
  (shutdown-agents))
