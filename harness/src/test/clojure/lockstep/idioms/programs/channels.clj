;; Programs over channels. lockstep.idioms.idioms-test loads this file once for each environment.

(defn drain-channel [channel] (a/<!! (a/into [] channel)))

(defn make-source
  "Returns a channel that delivers `values` and closes."
  [values]
  (doto (make-chan 4) (a/onto-chan! values)))

(defprogram buffered-put-and-take
  (let [channel (make-chan 10)]
    [(a/>!! channel "hello") (a/>!! channel false) (a/<!! channel) (a/<!! channel)]))

(defprogram close-keeps-buffered-values
  (let [channel (make-chan 2)]
    (a/>!! channel 1)
    [(a/close! channel) (a/>!! channel 2) (a/<!! channel) (a/<!! channel) (a/close! channel)]))

(defprogram nil-is-not-a-value
  (catching (a/>!! (make-chan 1) nil)))

(defprogram rendezvous-between-threads
  (let [channel (make-chan)
        producer (a/thread (a/>!! channel :ping))]
    [(a/<!! channel) (a/<!! producer)]))

(defprogram ping-pong
  (let [ping (make-chan) pong (make-chan)]
    (a/go-loop []
      (when-some [value (a/<! ping)]
        (a/>! pong (inc value))
        (recur)))
    (a/<!! (a/go-loop [value 0]
             (if (< value 5)
               (do (a/>! ping value) (recur (a/<! pong)))
               (do (a/close! ping) value))))))

(defprogram request-with-reply-channel
  (let [requests (make-chan 1) reply (make-chan 1)]
    (a/go (let [{:keys [numbers reply-to]} (a/<! requests)]
            (a/>! reply-to (apply + numbers))))
    (a/>!! requests {:numbers [1 2 3] :reply-to reply})
    (a/<!! reply)))

(defprogram worker-pool
  (let [jobs (make-source (range 12))
        total (make-atom 0)
        workers (doall (repeatedly 3 #(a/thread (loop []
                                                  (when-let [job (a/<!! jobs)]
                                                    (swap! total + (* job job))
                                                    (recur))))))]
    (run! a/<!! workers)
    @total))

(defprogram atoms-and-refs-in-go-block
  (let [orders (make-source [3 4 5]) order-count (make-atom 0) revenue (make-ref 0)]
    (a/<!! (a/go-loop []
             (if-some [amount (a/<! orders)]
               (do (swap! order-count #(+ % (min amount 1)))
                   (dosync (alter revenue + amount))
                   (recur))
               [@order-count @revenue])))))

(defprogram dropping-buffer
  (let [channel (make-chan (a/dropping-buffer 2))]
    (dotimes [value 5] (a/>!! channel value))
    (a/close! channel)
    (drain-channel channel)))

(defprogram sliding-buffer
  (let [channel (make-chan (a/sliding-buffer 2))]
    (dotimes [value 5] (a/>!! channel value))
    (a/close! channel)
    (drain-channel channel)))

(defprogram offer-and-poll
  (let [channel (make-chan (a/buffer 1))]
    [(a/poll! channel) (a/offer! channel :a) (a/offer! channel :b) (a/poll! channel) (a/poll! channel)]))

(defprogram callbacks
  (let [channel (make-chan) accepted (promise) received (promise)]
    (a/take! channel #(deliver received %))
    [(a/put! channel :value #(deliver accepted %)) @accepted @received]))

(defprogram asynchronous-puts-keep-order
  (let [channel (make-chan)]
    (dotimes [value 10] (a/put! channel value))
    (a/close! channel)
    (drain-channel channel)))

(defprogram alts-with-timeout
  (let [silent (make-chan) timeout (a/timeout 50)
        [value port] (a/alts!! [silent timeout])]
    [value (= port timeout) (a/offer! silent :late)]))

(defprogram alts-identifies-port
  (let [silent (make-chan) ready (make-chan 1)]
    (a/>!! ready :value)
    (let [[value port] (a/alts!! [silent ready])]
      [value (condp = port silent :silent ready :ready) (identical? port ready)])))

(defprogram alts-with-priority
  (let [urgent (make-chan 3) routine (make-chan 3)]
    (doseq [value [1 2]] (a/>!! routine [:routine value]) (a/>!! urgent [:urgent value]))
    (vec (repeatedly 4 #(first (a/alts!! [urgent routine] :priority true))))))

(defprogram alts-with-default
  (let [channel (make-chan 1)]
    [(a/alts!! [channel] :default :empty)
     (first (a/alts!! [[channel 1]] :default :full))
     (a/alts!! [[channel 2]] :default :full)
     (first (a/alts!! [channel] :default :empty))]))

(defprogram alt-put-or-timeout
  (let [channel (make-chan 1)
        send-value (fn [value timeout-ms]
                     (a/<!! (a/go (a/alt! [[channel value]] :sent (a/timeout timeout-ms) :timed-out))))]
    [(send-value 1 20000) (send-value 2 50) (a/<!! channel) (a/poll! channel)]))

(defprogram alt-with-stop-channel
  (let [input (make-chan) stop (make-chan)
        worker (a/go-loop [received []]
                 (a/alt! input ([value] (recur (conj received value)))
                         stop received))]
    (doseq [value [:a :b :c]] (a/>!! input value))
    (a/close! stop)
    (a/<!! worker)))

(defprogram generator-with-cancellation
  (let [output (make-chan 1) cancel (a/chan)
        generator (a/go-loop [value 0]
                    (a/alt! [[output value]] (recur (inc value))
                            cancel value))
        values (vec (repeatedly 3 #(a/<!! output)))]
    (a/close! cancel)
    [values (- (a/<!! generator) (if (a/poll! output) 1 0))]))

(defprogram fan-in-until-all-close
  (a/<!! (a/go-loop [open (set (map make-source [[1 2] [10 20] [100]])) total 0]
           (if (empty? open)
             total
             (let [[value port] (a/alts! (vec open))]
               (if value (recur open (+ total value)) (recur (disj open port) total)))))))

(defprogram semaphore
  (let [permits (make-chan 1) active (make-atom 0 :validator #(<= 0 % 1))]
    (drain-channel (a/merge (for [_ (range 4)]
                              (a/thread (a/>!! permits :permit)
                                        (let [active-count (swap! active inc)]
                                          (swap! active dec)
                                          (a/<!! permits)
                                          active-count)))))))

(defprogram stateless-transducer
  (let [channel (make-chan 2 (comp (filter odd?) (mapcat #(repeat 2 %))))]
    (a/onto-chan! channel (range 6))
    (drain-channel channel)))

(defprogram wrapped-transducer-runs-on-each-input
  (let [channel (make-chan 1 (mapcat #(into [] (comp cat (dedupe) (partition-all 2)) [%])))]
    (a/onto-chan! channel [[1 1 2 3] [] [3 4]])
    (drain-channel channel)))

(defprogram filtered-put-succeeds-until-close
  (let [channel (make-chan 5 (comp (replace {:a :b}) (keep #{:b})))
        results (mapv #(a/>!! channel %) [:a :b :c])]
    (a/close! channel)
    [results (a/>!! channel :c) (drain-channel channel)]))

(defprogram transducer-exception-handler
  (let [channel (make-chan 5 (map #(/ 6 %)) (fn [failure] {:error (ex-message failure)}))]
    (a/onto-chan! channel [1 0 4])
    (drain-channel channel)))

(defprogram promise-channel
  (let [result (make-promise-chan)
        readers (doall (repeatedly 3 #(a/go (a/<! result))))]
    [(a/poll! result) (a/>!! result :first) (a/>!! result :second) (mapv a/<!! readers) (a/<!! result)]))

(defprogram promise-channel-closed-without-value
  (let [result (make-promise-chan)]
    (a/close! result)
    [(a/<!! result) (a/>!! result :late)]))

(defprogram exception-as-value
  (let [results (make-chan 1)]
    (a/go (a/>! results (try (throw (ex-info "Lookup failed" {:id 7})) (catch Exception failure failure))))
    (let [result (a/<!! results)]
      [(instance? Throwable result) (ex-message result) (ex-data result)])))

(defrecord Order [id items])

(defprogram records-and-metadata-on-channel
  (let [orders (make-chan 1)]
    (a/>!! orders (with-meta (->Order 1 (sorted-set :b :a)) {:trace 9}))
    (let [order (a/<!! orders)]
      [order (instance? Order order) (meta order)])))

(defprogram pipe-stages
  (let [output (make-chan 1 (map str))]
    (-> (make-source (range 5)) (a/pipe (make-chan 1 (map inc))) (a/pipe output))
    (drain-channel output)))

(defprogram mult-broadcast
  (let [source (make-chan) broadcast (a/mult source)
        results (mapv #(a/into [] (a/tap broadcast %)) [(make-chan 1) (make-chan 1 (map -)) (a/chan)])]
    (a/onto-chan! source [1 2 3])
    (mapv a/<!! results)))

(defprogram publish-and-subscribe
  (let [events (make-chan) publication (a/pub events :topic)
        results (mapv #(a/into [] (a/sub publication % (make-chan 2 (map :id)))) [:orders :alerts])]
    (a/onto-chan! events (map-indexed (fn [id topic] {:id id :topic topic}) [:orders :alerts :other :orders]))
    (mapv a/<!! results)))

(defprogram merge-channels
  (sort (drain-channel (a/merge [(make-source [1 3 5]) (make-source [2 4]) (a/to-chan! [6])]))))

(defprogram mix-channels
  (let [output (make-chan) mixer (a/mix output)]
    (a/admix mixer (make-source [1 2]))
    (a/admix mixer (make-source [3]))
    (sort (drain-channel (a/take 3 output)))))

(defprogram pipeline-keeps-order
  (let [output (make-chan 2)]
    (a/pipeline 4 output (map #(* % %)) (make-source (range 10)))
    (drain-channel output)))

(defprogram pipeline-blocking-with-atom
  (let [output (make-chan 2) processed (make-atom 0)]
    (a/pipeline-blocking 2 output (map (fn [word] (swap! processed inc) (str/upper-case word)))
                         (make-source ["a" "b" "c"]))
    [(drain-channel output) @processed]))

(defprogram pipeline-async-expands-values
  (let [output (make-chan)]
    (a/pipeline-async 2 output (fn [value result] (a/onto-chan! result (range value))) (make-source [1 2 3]))
    (drain-channel output)))

(defprogram split-by-predicate
  (let [[evens odds] (a/split even? (make-source (range 7)) 7 7)]
    [(drain-channel evens) (drain-channel odds)]))

(defprogram map-over-channels
  (drain-channel (a/map vector [(make-source [1 2 3]) (make-source [:a :b])])))

(defprogram reduce-and-transduce
  [(a/<!! (a/reduce + 0 (make-source (range 10))))
   (a/<!! (a/transduce (map inc) conj #{} (make-source [1 1 2])))
   (a/<!! (a/into {} (make-source {:a 1 :b 2})))])

(defprogram prime-sieve
  (loop [source (make-source (range 2 20)) primes []]
    (if-some [prime (a/<!! source)]
      (recur (a/pipe source (make-chan 1 (remove #(zero? (mod % prime))))) (conj primes prime))
      primes)))
