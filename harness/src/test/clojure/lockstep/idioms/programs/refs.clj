;; Programs over refs. lockstep.idioms.idioms-test loads this file once for each environment.

(defn transfer! [from to amount]
  (dosync
   (when (< @from amount)
     (throw (ex-info "Insufficient funds" {:balance @from :amount amount})))
   (alter from - amount)
   (alter to + amount)))

(defprogram bank-transfer
  (let [checking (make-ref 100) savings (make-ref 0)]
    [(transfer! checking savings 30) (catching (transfer! checking savings 80)) @checking @savings]))

(defprogram concurrent-transfers
  (let [accounts (vec (repeatedly 4 #(make-ref 100)))]
    (dorun (pmap #(transfer! (accounts (mod % 4)) (accounts (mod (inc %) 4)) (inc (mod % 3))) (range 20)))
    (dosync (mapv deref accounts))))

(defprogram nested-transactions-abort-together
  (let [first-account (make-ref 50) second-account (make-ref 0) third-account (make-ref 0)]
    [(catching (dosync (transfer! first-account second-account 40)
                       (transfer! first-account third-account 40)))
     (map deref [first-account second-account third-account])]))

(defprogram exception-caught-inside-transaction
  (let [source (make-ref 5) target (make-ref 0) failures (make-ref [])]
    (dosync
     (try (transfer! source target 9)
          (catch clojure.lang.ExceptionInfo failure
            (alter failures conj (ex-data failure)))
          (finally (alter source dec))))
    [@source @target @failures]))

(defprogram commute-counter
  (let [hits (make-ref 0) visitors (make-ref #{})]
    (run! deref (mapv (fn [visitor] (future (dosync (commute hits inc) (commute visitors conj visitor))))
                      (range 6)))
    [@hits (sort @visitors)]))

(defprogram set-after-commute
  (let [counter (make-ref 0)]
    [(catching (dosync (commute counter inc) (alter counter inc)))
     (dosync (alter counter inc) (commute counter + 10))
     @counter]))

(defprogram ensure-prevents-write-skew
  (let [first-on-call (make-ref true) second-on-call (make-ref true)
        leave! (fn [self other] (future (dosync (when (ensure other) (ref-set self false)))))]
    (run! deref [(leave! first-on-call second-on-call) (leave! second-on-call first-on-call)])
    (count (filter deref [first-on-call second-on-call]))))

(defprogram exchange-two-refs
  (let [left (make-ref [1]) right (make-ref {:b 2})]
    (dosync (let [previous @left] (ref-set left @right) (ref-set right previous)))
    [@left @right]))

(defprogram writes-need-a-transaction
  (let [counter (make-ref 0)]
    [(catching (alter counter inc)) (catching (ref-set counter 1))
     (catching (commute counter inc)) (catching (ensure counter))]))

(defn save-report! [report] (io! "save-report! writes a file" report))

(defprogram io-inside-transaction
  (let [report (make-ref :draft)]
    [(catching (dosync (ref-set report :final) (save-report! @report))) (save-report! @report)]))

(defprogram validator-runs-at-commit
  (let [stock (make-ref 1 :validator nat-int?) sold (make-ref 0)]
    [(dosync (alter stock - 5) (alter stock + 6))
     (catching (dosync (alter sold + 3) (alter stock - 3)))
     @stock @sold]))

(defprogram ref-created-in-transaction
  (let [accounts (make-ref {})
        open-account! (fn [id account] (dosync (alter accounts assoc id account) (alter account + 5)))]
    (open-account! :a (make-ref 10))
    (dosync (alter accounts assoc :b (make-ref 1 :validator (comp not neg?))))
    [(catching (dosync (alter (:b @accounts) - 2))) (update-vals @accounts deref)]))

(defprogram validator-built-with-partial-in-transaction
  (let [capacity (make-ref 3)
        seats (dosync (make-ref 0 :validator (partial >= @capacity)))]
    [(dosync (alter seats + 3)) (catching (dosync (alter seats inc)))]))

(defprogram watch-sees-one-event-per-commit
  (let [balance (make-ref 0) events (a/chan 4)]
    (add-watch balance :audit (fn [_ _ old-value new-value] (a/put! events [old-value new-value])))
    (dosync (alter balance inc) (alter balance inc))
    (catching (dosync (alter balance inc) (throw (IllegalStateException. "abort"))))
    (dosync (commute balance * 10))
    (let [result [(a/<!! events) (a/<!! events)]]
      (remove-watch balance :audit)
      result)))

(defprogram ref-as-function
  (let [prices (make-ref {:tea 3}) total (make-ref 0)]
    [(prices :tea) (prices :milk 0) (dosync (alter total + (prices :tea)))]))

(defprogram linked-list-of-refs
  (let [head (reduce (fn [tail value] (make-ref {:value value :next tail})) nil (range 5))]
    (dosync
     (loop [node head total 0]
       (if node
         (recur (:next @node) (+ total (long (:value (alter node update :value * 2)))))
         total)))))

(defprogram least-loaded-worker
  (let [workers (into (sorted-map) (for [id [:a :b :c]] [id (make-ref [])]))]
    (doseq [job (range 7)]
      (dosync (alter (apply min-key (comp count deref) (vals workers)) conj job)))
    (update-vals workers deref)))

(defprogram grid-of-refs
  (let [grid (mapv (fn [_] (mapv (fn [_] (make-ref nil)) (range 3))) (range 3))
        move! (fn [from to]
                (dosync (let [source (get-in grid from) target (get-in grid to)]
                          (when-not @target
                            (ref-set target @source)
                            (ref-set source nil)
                            to))))]
    (dosync (doseq [index (range 3)] (ref-set (get-in grid [index index]) index)))
    [(move! [0 0] [0 1]) (move! [0 1] [1 1]) (dosync (mapv #(mapv deref %) grid))]))

(defprogram lazy-result-realized-in-transaction
  (let [counters (vec (repeatedly 3 #(make-ref 1)))]
    (dosync (doall (map-indexed (fn [index counter] (alter counter + index)) counters)))))

(defprogram lazy-result-realized-after-transaction
  (let [counters (vec (repeatedly 2 #(make-ref 1)))]
    [(dosync (map deref counters))
     (catching (doall (dosync (for [counter counters] (alter counter inc)))))
     (mapv deref counters)]))

(defprotocol Inventory
  (reserve! [inventory item quantity]))

(defrecord Warehouse [stock reservations]
  Inventory
  (reserve! [_ item quantity]
    (dosync
     (if (>= (get @stock item 0) quantity)
       (do (alter stock update item - quantity)
           (alter reservations conj [item quantity])
           :reserved)
       :out-of-stock))))

(defprogram record-holding-refs
  (let [warehouse (->Warehouse (make-ref {:bolt 5}) (make-ref []))]
    [(reserve! warehouse :bolt 3)
     (dosync (mapv #(reserve! warehouse :bolt %) [3 2]))
     @(:stock warehouse) @(:reservations warehouse)]))

(defmulti execute-command! (fn [_ [operation]] operation))
(defmethod execute-command! :push [stack [_ value]] (alter stack conj value))
(defmethod execute-command! :add [stack _] (alter stack (fn [[x y & more]] (conj (apply list more) (+ x y)))))

(defprogram multimethod-commands
  (let [stack (make-ref ())]
    (dosync (run! (partial execute-command! stack) [[:push 1] [:push 2] [:push 4] [:add]]))
    @stack))

(def ^:dynamic *user* "nobody")

(defprogram audit-log-with-binding
  (let [log (make-ref [])
        record-action! #(alter log conj {:user *user* :action %})]
    (binding [*user* "ada"]
      (dosync (record-action! :login)
              (binding [*user* "root"] (record-action! :restart))))
    @log))

(defprogram work-queue
  (let [pending (make-ref (into clojure.lang.PersistentQueue/EMPTY (range 6)))
        completed (make-ref (sorted-set))
        claim! #(dosync (when-let [job (peek @pending)] (alter pending pop) job))
        run-worker #(future (while (when-let [job (claim!)] (dosync (commute completed conj (* job job))))))]
    (run! deref [(run-worker) (run-worker)])
    @completed))

(defprogram atom-read-in-transaction
  (let [rate (make-atom 2) balance (make-ref 21)]
    (dosync (alter balance * @rate))))

(defprogram ref-metadata-and-history-options
  (let [state (make-ref 0 :meta {:name "state"} :min-history 1 :max-history 5)]
    [(meta state) (dosync (alter state inc)) (dosync)]))

(defprogram primitive-locals-in-transaction
  (let [total (make-ref 0.0)]
    (dotimes [index 3]
      (let [weight (* 0.5 index)]
        (dosync (alter total + weight index))))
    @total))
