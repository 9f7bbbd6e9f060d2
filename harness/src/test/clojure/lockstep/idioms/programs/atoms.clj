;; Programs over atoms. lockstep.idioms.idioms-test loads this file once for each environment.

(defprogram counter
  (let [counter (make-atom 0)]
    [(swap! counter inc) (swap! counter + 10 20) (swap! counter (partial * 2)) (reset! counter 5) @counter]))

(defprogram counter-from-many-threads
  (let [counter (make-atom 0)]
    (run! deref (doall (repeatedly 4 #(future (dotimes [_ 10] (swap! counter inc))))))
    @counter))

(defprogram nested-application-state
  (let [state (make-atom {:users {} :next-id 1})
        add-user (fn [user-name]
                   (swap! state (fn [{:keys [next-id] :as db}]
                                  (-> db
                                      (assoc-in [:users next-id] {:id next-id :name user-name})
                                      (update :next-id inc)))))]
    (run! add-user ["ada" "grace"])
    (swap! state update-in [:users 1 :roles] (fnil conj #{}) :admin)
    (swap! state update :users dissoc 2)))

(defprogram word-frequencies
  (let [counts (make-atom {})]
    (doseq [line ["The quick fox" "the lazy dog, the end"]]
      (swap! counts #(merge-with + % (frequencies (re-seq #"\w+" (str/lower-case line))))))
    (sort-by (juxt (comp - val) key) @counts)))

(defprogram memoized-fibonacci
  (let [cache (make-atom {})]
    (letfn [(fibonacci [n]
              (if-let [entry (find @cache n)]
                (val entry)
                (let [result (if (< n 2) n (+' (fibonacci (- n 1)) (fibonacci (- n 2))))]
                  (swap! cache assoc n result)
                  result)))]
      [(fibonacci 20) (count @cache)])))

(defprogram persistent-queue
  (let [queue (make-atom clojure.lang.PersistentQueue/EMPTY)
        dequeue! #(peek (first (swap-vals! queue pop)))]
    (swap! queue into [:a :b :c])
    [(dequeue!) (dequeue!) (seq @queue) (dequeue!) (dequeue!)]))

(defprogram drain-with-reset-vals
  (let [events (make-atom [])]
    (doseq [event [:open :write :close]] (swap! events conj event))
    [(reset-vals! events []) @events]))

(defprogram compare-and-set-state-machine
  (let [status (make-atom :idle)]
    [(compare-and-set! status :idle :running) (compare-and-set! status :idle :running) @status]))

(defprogram compare-and-set-loop
  (let [state (make-atom {:version 0 :tags #{:a}})]
    (loop []
      (let [current @state]
        (when-not (compare-and-set! state current (update current :version inc))
          (recur))))
    @state))

(defprogram undo-history
  (let [editor (make-atom {:text "" :history ()})
        edit (fn [{:keys [text] :as state} f & arguments]
               (-> state (update :history conj text) (assoc :text (apply f text arguments))))
        undo (fn [{:keys [history]}] {:text (peek history) :history (pop history)})]
    (swap! editor edit str "hello")
    (swap! editor edit str/capitalize)
    (swap! editor edit str/replace #"l+" str/upper-case)
    [@editor (swap! editor undo)]))

(defprogram validator-rejects-update
  (let [stock (make-atom 3 :validator (complement neg?))]
    [(swap! stock - 2) (catching (swap! stock - 2)) (catching (reset! stock -1)) @stock]))

(defprogram validator-rejects-initial-value
  (catching (make-atom -1 :validator pos?)))

(defprogram validator-throws-ex-info
  (let [user (make-atom {:age 30}
                        :validator (fn [{:keys [age]}]
                                     (or (<= 0 age 150) (throw (ex-info "Age out of range" {:age age})))))]
    [(catching (swap! user assoc :age 200)) @user]))

(defprogram validator-replaced-and-removed
  (let [number (make-atom 2)]
    [(set-validator! number (every-pred integer? even?))
     (catching (swap! number inc))
     (catching (set-validator! number odd?))
     ((get-validator number) 4)
     (set-validator! number nil)
     (swap! number inc)]))

(defn withdraw [balance amount]
  {:pre [(pos? amount)] :post [(>= % 0)]}
  (- balance amount))

(defprogram preconditions
  (let [balance (make-atom 10)]
    [(swap! balance withdraw 4) (catching (swap! balance withdraw 0)) (catching (swap! balance withdraw 7)) @balance]))

(defprogram exception-with-cause
  (let [settings (make-atom {:port "80a"})]
    (catching (swap! settings update :port
                     #(try (Long/parseLong %)
                           (catch NumberFormatException cause
                             (throw (ex-info "Invalid port" {:input %} cause))))))))

(defprogram arithmetic-errors
  (let [number (make-atom Long/MAX_VALUE)]
    [(catching (swap! number inc)) (catching (swap! number / 0)) (swap! number inc') (swap! number / 3)]))

(defprogram watch-records-transitions
  (let [counter (make-atom 0)
        events (a/chan 10)]
    (add-watch counter :log (fn [watch-key reference old-value new-value]
                              (a/put! events [watch-key (= reference counter) old-value new-value])))
    (swap! counter inc)
    (swap! counter identity)
    (reset! counter 7)
    (let [result (a/<!! (a/into [] (a/take 3 events)))]
      (remove-watch counter :log)
      result)))

(defprogram watch-maintains-derived-atom
  (let [cart (make-atom [])
        total (make-atom 0)
        done (promise)]
    (add-watch cart :total (fn [_ _ _ items]
                             (reset! total (transduce (map :price) + items))
                             (when (= 2 (count items)) (deliver done true))))
    (swap! cart conj {:price 2.50M})
    (swap! cart conj {:price 1.25M})
    @done
    (remove-watch cart :total)
    @total))

(defprogram watch-removes-itself
  (let [job (make-atom :queued)
        finished (promise)]
    (add-watch job ::finished (fn [watch-key reference old-status status]
                                (when (= :done status)
                                  (remove-watch reference watch-key)
                                  (deliver finished old-status))))
    (reset! job :running)
    (reset! job :done)
    @finished))

(defprogram metadata
  (let [state (make-atom ^{:source :disk} [1 2] :meta {:owner "billing"})]
    (alter-meta! state assoc :audited true)
    (swap! state vary-meta assoc :dirty true)
    (swap! state conj 3)
    [(meta state) (meta @state) @state (reset-meta! state {:owner "sales"})]))

(defprotocol Shape
  (get-area [shape])
  (scale-by [shape factor]))

(defrecord Rectangle [width height]
  Shape
  (get-area [_] (* width height))
  (scale-by [this factor] (-> this (update :width * factor) (update :height * factor))))

(defrecord Circle [radius])

(extend-type Circle
  Shape
  (get-area [{:keys [radius]}] (* Math/PI radius radius))
  (scale-by [circle factor] (update circle :radius * factor)))

(defprogram records-and-protocols
  (let [shapes (make-atom [(->Rectangle 2 3) (map->Circle {:radius 1 :color :red})])]
    (swap! shapes (partial mapv #(scale-by % 2)))
    (swap! shapes #(vec (sort-by get-area %)))
    [(map get-area @shapes) (= (->Rectangle 4 6) (peek @shapes)) (instance? Circle (first @shapes)) @shapes]))

(defprotocol Describable
  (describe-value [value]))

(extend-protocol Describable
  nil (describe-value [_] "nothing")
  String (describe-value [text] (str "text of " (count text)))
  clojure.lang.Sequential (describe-value [items] (str/join "; " (map describe-value items)))
  Object (describe-value [value] (str "object " value)))

(defprogram protocol-on-host-types
  (swap! (make-atom [nil "abc" [:k 1.5]]) describe-value))

(defprogram reified-protocol
  (let [side 3
        square (reify Shape
                 (get-area [_] (* side side))
                 (scale-by [this _] this))]
    (swap! (make-atom 1) #(+ % (get-area square)))))

(defmulti apply-event (fn [_ event] (:type event)))
(defmethod apply-event :deposited [state {:keys [amount]}] (update state :balance + amount))
(defmethod apply-event :renamed [state event] (merge state (select-keys event [:name])))
(defmethod apply-event :default [state event] (update state :ignored (fnil conj []) (:type event)))

(defprogram event-sourcing-with-multimethod
  (let [account (make-atom {:balance 0})]
    (swap! account apply-event {:type :deposited :amount 5})
    (swap! account #(reduce apply-event % [{:type :renamed :name "savings"} {:type :audited}]))))

(derive ::savings ::account)
(derive ::checking ::account)
(defmulti get-fee :kind)
(defmethod get-fee ::account [_] 1)
(defmethod get-fee ::checking [_] 3)

(defprogram multimethod-with-hierarchy
  (let [accounts (make-atom [{:kind ::savings} {:kind ::checking}])]
    [(swap! (make-atom @accounts) #(mapv get-fee %))
     (swap! (make-atom ::savings) isa? ::account)
     (catching (swap! accounts #(get-fee (assoc (first %) :kind :loan))))]))

(defrecord Money [amount currency])

(defmethod print-method Money [{:keys [amount currency]} ^java.io.Writer writer]
  (.write writer (str "#money[" amount " " (name currency) "]")))

(defprogram custom-printing
  (swap! (make-atom {:price (->Money 5 :eur)}) pr-str))

(defprogram printing-and-formatting
  (let [log (make-atom [])]
    (swap! log conj "start")
    (swap! log #(conj % (pr-str {:a "x" :b \c :c 1/2})))
    (swap! log #(conj % (format "%05.1f|%-4s|%,d" 3.14159 "ab" 1234567)))
    (swap! log #(conj % (with-out-str (print "size" (count %)))))
    (swap! log #(conj % (binding [*print-length* 2] (pr-str (range 10)))))))

(defprogram print-length-bound-by-caller
  (let [numbers (make-atom (vec (range 10)))]
    (binding [*print-length* 3]
      (swap! numbers pr-str))))

(defprogram edn-round-trip
  (let [document (make-atom "{:id #uuid \"00000000-0000-0000-0000-000000000001\" :at #inst \"2020-01-01\" :tags #{a}}")]
    (swap! document edn/read-string)))

(defprogram sorted-leaderboard
  (let [scores (make-atom (sorted-map-by >))]
    (doseq [[player score] [["a" 10] ["b" 30] ["c" 20]]] (swap! scores assoc score player))
    [(first @scores) (subseq @scores > 30) (rseq @scores) (assoc @scores 25 "d")]))

(defprogram sorted-set-with-custom-comparator
  (let [tasks (make-atom (sorted-set-by #(compare [(:priority %1) (:id %1)] [(:priority %2) (:id %2)])))]
    (swap! tasks conj {:id 1 :priority 5} {:id 2 :priority 1} {:id 3 :priority 3})
    (swap! tasks #(disj % (first %)))
    (map :id (conj @tasks {:id 4 :priority 4}))))

(defprogram sliding-window
  (let [window (make-atom [])]
    (doseq [sample (range 8)] (swap! window #(vec (take-last 3 (conj % sample)))))
    (swap! window subvec 1)
    (conj @window (/ (reduce + @window) (count @window)))))

(defprogram lazy-sequence-state
  (let [numbers (make-atom (range 10))]
    (swap! numbers (partial filter even?))
    (swap! numbers (partial map #(* % %)))
    (swap! numbers rest)
    (swap! numbers concat [100])
    (swap! numbers conj -1)))

(defprogram set-operations
  (let [members (make-atom #{{:id 1 :team :a} {:id 2 :team :b}})]
    (swap! members set/union #{{:id 3 :team :a}})
    (swap! members set/join #{{:team :a :floor 1}})
    (swap! members set/rename {:floor :level})))

(defprogram walk-nested-data
  (let [document (make-atom {"a" {"b" [1 2 {"c" 3}]}})]
    (swap! document walk/keywordize-keys)
    (swap! document (partial walk/postwalk #(cond-> % (number? %) inc)))))

(def ^:dynamic *tax-rate* 1/10)

(defn add-tax [price] (* price (inc *tax-rate*)))

(defprogram dynamic-binding
  (let [price (make-atom 100)]
    [(swap! price add-tax) (binding [*tax-rate* 1/2] (swap! price add-tax)) (swap! price #'add-tax)]))

(defn get-discount [] 1)

(defprogram redefinition-in-tests
  (let [price (make-atom 100)
        apply-discount #(- % (get-discount))]
    [(swap! price apply-discount)
     (with-redefs [get-discount (constantly 50)] (swap! price apply-discount))
     (swap! price apply-discount)]))

(defprogram transients-and-transducers
  (let [state (make-atom (range 12))]
    (swap! state #(into [] (comp (filter odd?) (map inc) (partition-all 2)) %))
    (swap! state #(persistent! (reduce (fn [index [k v]] (assoc! index k v)) (transient {}) %)))
    (swap! state update-vals str)))

(defprogram java-time
  (let [lease (make-atom {:expires (java.time.Instant/parse "2024-02-28T12:00:00Z")
                          :date (java.time.LocalDate/of 2024 2 28)})]
    (swap! lease update :expires #(.plus ^java.time.Instant % (java.time.Duration/ofDays 2)))
    (swap! lease update :date #(.plusDays ^java.time.LocalDate % 1))
    (update-vals @lease str)))

(defprogram decimal-arithmetic
  (let [amount (make-atom 10M)]
    [(catching (swap! amount / 3))
     (with-precision 4 (swap! amount / 3))
     (swap! amount #(.setScale ^BigDecimal % 1 java.math.RoundingMode/HALF_UP))
     (swap! amount #(math/round (math/pow % 2)))]))

(defprogram case-and-comprehension
  (let [cells (make-atom #{[1 0] [1 1] [1 2]})
        get-neighbors (fn [[x y]] (for [dx [-1 0 1] dy [-1 0 1] :when (not= 0 dx dy)] [(+ x dx) (+ y dy)]))
        step (fn [alive]
               (set (for [[cell neighbor-count] (frequencies (mapcat get-neighbors alive))
                          :when (case (long neighbor-count) 3 true 2 (alive cell) false)]
                      cell)))]
    (sort (swap! cells step))))

(defprogram registry-of-atoms
  (let [registry (make-atom {})]
    (doseq [metric [:hits :misses]] (swap! registry assoc metric (make-atom 0)))
    (swap! (:hits @registry) + 2)
    (update-vals @registry deref)))

(defprogram registry-of-functions
  (let [handlers (make-atom {})
        offset 10]
    (swap! handlers assoc :double #(* 2 %) :shift #(+ offset %) :increment inc)
    (mapv #((% @handlers) 4) [:double :shift :increment])))

(def load-defaults (memoize (fn [profile] {:profile profile :retries 3})))
(def default-limits (delay {:limit 10}))

(defprogram memoized-helper
  (swap! (make-atom {:retries 5}) #(merge (load-defaults :test) %)))

(defprogram delayed-configuration
  (swap! (make-atom {}) #(merge @default-limits %)))

(defprogram local-mutable-state-inside-function
  (swap! (make-atom ["a" "b"])
         (fn [items]
           (let [index (volatile! 0)
                 builder (StringBuilder.)]
             (doseq [item items] (.append builder (str (vswap! index inc) item)))
             (str builder)))))
