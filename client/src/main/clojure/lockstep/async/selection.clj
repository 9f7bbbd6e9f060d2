(ns ^:no-doc lockstep.async.selection
  "Runs an alts! that has a Lockstep clause as a Selection."
  (:require [clojure.core.async.impl.protocols :as impl]
            [clojure.core.async.impl.timers :as timers])
  (:import [java.util.concurrent Executor]
           [java.util.concurrent.atomic AtomicLong]
           [java.util.concurrent.locks Lock]
           [java.util.function Consumer]
           [lockstep.client.channel ChannelPort PortCallback RemoteChannel]
           [lockstep.client.core Selection Selection$Clause Selection$Mode]
           [lockstep.client.runtime LocalTransaction ParkingFuture]))

(set! *warn-on-reflection* true)

(def ^:private ^AtomicLong last-lock-id
  "Counts down, because the lock ids of core.async's own calls are positive."
  (AtomicLong.))

(defn get-port [clause]
  (if (vector? clause) (nth clause 0 nil) clause))

(defn- remote-put? [clause]
  (and (vector? clause) (instance? RemoteChannel (get-port clause))))

(defn- lock-blocking [^Selection selection]
  (let [unlocked (ParkingFuture.)]
    (when-not (.tryLock selection (Thread/currentThread) #(.complete unlocked true))
      (.join unlocked)
      (recur selection))))

;; The handler of a local clause. A thread that would complete it waits while a poll holds the lock,
;; since its offer! or poll! must see the clause. core.async's only timer thread must not wait, nor
;; restarting-thread, which may hold the mutex of a shared timeout. They suspend the handler: its
;; channel drops it as inactive, and restart runs after the poll.
(deftype LocalHandler [^Selection selection lock-id callback restart restarting-thread state]
  Lock
  (lock [_]
    (let [thread (Thread/currentThread)]
      (cond
        (= :suspended @state) nil

        (not (or (identical? thread @timers/timeout-daemon) (identical? thread @restarting-thread)))
        (lock-blocking selection)

        (not (.tryLock selection thread restart)) (vreset! state :suspended))))
  (unlock [_]
    (when-not (= :suspended @state)
      (.unlock selection)))

  impl/Handler
  (active? [_] (and (not= :suspended @state) (.isActive selection)))
  (blockable? [_] true)
  (lock-id [_] lock-id)
  (commit [_]
    (vreset! state :committed)
    (.commit selection)
    callback))

(defn- start-local-clause
  "Returns true if clause is not ready. callback gets its value on any thread."
  [^Selection selection lock-id clause callback restarting?]
  (let [state (volatile! :waiting)
        restarting-thread (volatile! (when restarting? (Thread/currentThread)))
        restart (fn [] (.execute (.getExecutor selection)
                                 #(start-local-clause selection lock-id clause callback true)))
        handler (LocalHandler. selection lock-id callback restart restarting-thread state)
        box (if (vector? clause)
              (impl/put! (clause 0) (clause 1) handler)
              (impl/take! clause handler))]
    (vreset! restarting-thread nil)
    (when box
      (case @state
        :committed (callback @box)
        :waiting (.select selection #(callback @box))
        :suspended nil))
    (or (nil? box) (= :suspended @state))))

(defn- create-clause [clause source lock-id finish]
  (let [port (get-port clause)
        port-callback (reify PortCallback
                        (handleResult [_ value] (finish [value port]))
                        (handleError [_ error] (finish error)))]
    (reify Selection$Clause
      (checkEmptiness [_]
        (when (instance? RemoteChannel clause)
          (ChannelPort/checkEmptiness clause)))
      (start [_ selection]
        (boolean
         (cond
           (not (instance? RemoteChannel port))
           (start-local-clause selection lock-id clause
                               ^:on-caller? (fn [value] (.execute (.getExecutor selection) #(finish [value port])))
                               false)

           (vector? clause) (ChannelPort/startPutClause port selection (clause 1) port-callback)
           :else (ChannelPort/startTakeClause port source selection port-callback #(finish ::restart))))))))

(defn- create-clauses
  "A take from a subscription is one clause for each partition."
  [clause lock-id finish]
  (for [source (if (instance? RemoteChannel clause) (ChannelPort/listSources clause) [nil])]
    (create-clause clause source lock-id finish)))

(defn start-alts
  "Starts an alts!, and returns its Selection. executor continues it after each round trip, and
  calls finish with its result, its exception, or ::restart if it took a value that this process
  cannot decode. The caller should then start it again."
  ^Selection [clauses options ^Executor executor finish]
  (doseq [clause clauses]
    (assert (or (not (vector? clause)) (some? (clause 1))) "can't put nil on channel")
    (when (instance? RemoteChannel (get-port clause))
      (LocalTransaction/checkClusterAccess (get-port clause))))
  (let [lock-id (.decrementAndGet last-lock-id)]
    (doto (Selection. (into [] (mapcat #(create-clauses % lock-id finish))
                            (if (:priority options) clauses (shuffle (vec clauses))))
                      (cond
                        (contains? options :default) Selection$Mode/DEFAULT
                        (:priority options) Selection$Mode/PRIORITY
                        :else Selection$Mode/UNORDERED)
                      executor
                      #(finish [(:default options) :default])
                      (reify Consumer (accept [_ error] (finish error))))
      (cond-> (some remote-put? clauses) ChannelPort/reportPutSelection)
      .startClauses)))
