(ns lockstep.benchmark.features.objects
  "The features of atoms and refs. Each function prepares a fixture, and returns an operation: a
  function of the caller's index that checks its own result."
  (:require [lockstep.benchmark.features.apis :as apis :refer [get-count then]]
            [lockstep.benchmark.features.fixture :as fixture :refer [check-equal record-increment!]]
            [lockstep.core :as ls])
  (:import (java.util.concurrent CompletableFuture ThreadLocalRandom)
           (java.util.concurrent.atomic AtomicLong AtomicReferenceArray)))

(set! *warn-on-reflection* true)

(defn- draw-index [bound]
  (.nextLong (ThreadLocalRandom/current) (long bound)))

(defn- create-caller-atoms! [fixture byte-count & options]
  (apply fixture/create-objects! fixture (:in-flight fixture)
         :value (fixture/create-value fixture byte-count) options))

(defn- increment-own-atom
  "Returns an operation that calls `increment` on the caller's atom, and checks the new count."
  [{:keys [handles] :as atoms} increment]
  (fn [caller]
    (let [expected (record-increment! atoms caller)]
      (then (increment (handles caller)) #(check-equal "the new count" expected (get-count %))))))

(defn prepare-swap [{{:keys [add]} :api :as fixture} byte-count & options]
  (increment-own-atom (apply create-caller-atoms! fixture byte-count options) #(add % 1)))

(defn prepare-uniform-swap [{{:keys [add]} :api :as fixture} atom-count byte-count]
  (let [{:keys [handles] :as atoms}
        (fixture/create-objects! fixture (min atom-count (fixture/scale-count fixture atom-count 1))
                                 :value (fixture/create-value fixture byte-count))]
    (fn [_]
      (let [index (draw-index (count handles))]
        (record-increment! atoms index)
        (add (handles index) 1)))))

(defn prepare-hot-swap [fixture byte-count]
  (prepare-uniform-swap fixture 1 byte-count))

(defn prepare-update
  "Changes one field of a value, and returns only that field."
  [{:keys [client api] :as fixture} byte-count]
  (increment-own-atom (create-caller-atoms! fixture byte-count)
                      #(then ((:increment-and-get-count api) client %) (partial hash-map "count"))))

(defn prepare-void-swap [{:keys [api] :as fixture} byte-count]
  (let [{:keys [handles] :as atoms} (create-caller-atoms! fixture byte-count)
        swap-void! (if (= apis/blocking api) ls/swap-void! ls/swap-void-async!)]
    (fn [caller]
      (record-increment! atoms caller)
      (swap-void! (handles caller) update "count" inc))))

(defn prepare-deref [{{:keys [read]} :api :as fixture} byte-count]
  (let [value (fixture/create-value fixture byte-count)
        {:keys [handles]} (fixture/create-objects! fixture (:in-flight fixture) :value value)
        get-last-item #(peek (get % "items"))]
    (fn [caller]
      (then (read (handles caller))
            #(check-equal "the last item" (get-last-item value) (get-last-item %))))))

(defn- create-versions
  "Returns a function of a count that returns a value with that count."
  [fixture byte-count]
  (let [value (into {} (fixture/create-value fixture byte-count))]
    #((:convert-value (:api fixture)) (assoc value "count" %))))

(defn prepare-reset [{{:keys [reset]} :api :as fixture} byte-count]
  (let [{:keys [handles] :as atoms} (create-caller-atoms! fixture byte-count)
        create-version (create-versions fixture byte-count)]
    (fn [caller]
      (reset (handles caller) (create-version (record-increment! atoms caller))))))

(defn prepare-compare-and-set [{{:keys [compare-and-set]} :api :as fixture}]
  (let [{:keys [handles] :as atoms} (create-caller-atoms! fixture 100)
        create-version (create-versions fixture 100)]
    (fn [caller]
      (let [new-count (record-increment! atoms caller)]
        (then (compare-and-set (handles caller) (create-version (dec new-count))
                               (create-version new-count))
              #(check-equal "compare-and-set" true %))))))

(defn prepare-create-and-delete [{:keys [client prefix] {:keys [create delete]} :api :as fixture}]
  (let [value (fixture/create-value fixture 100)]
    (fn [caller]
      (let [handle (ls/atom client (str prefix caller "/" (draw-index 4)))]
        (then (create handle value)
              (fn [absent?]
                (check-equal "whether the atom was absent" true absent?)
                (delete handle)))))))

(defn prepare-refused-swap [{{:keys [add]} :api :as fixture}]
  (let [{:keys [handles]} (create-caller-atoms! fixture 100 :operation :create-validated)]
    (fn [caller]
      (then (apis/capture-failure #(add (handles caller) -1))
            #(check-equal "the refusal" "Invalid reference state" (ex-message %))))))

(defn prepare-watched-swap
  "An operation ends when each of `watcher-count` other clients has seen its swap."
  [{{:keys [add]} :api :keys [in-flight prefix] :as fixture} watcher-count]
  (let [{:keys [handles] :as atoms} (create-caller-atoms! fixture 100)
        pending (AtomicReferenceArray. (int in-flight))
        receive-event (fn [caller _ old new]
                        (let [[expected ^AtomicLong remaining ^CompletableFuture seen]
                              (.get pending caller)]
                          (cond (not= (dec expected) (get-count old) (dec (get-count new)))
                                (.completeExceptionally
                                 seen (IllegalStateException. (str "a watch missed " expected)))

                                (zero? (.decrementAndGet remaining)) (.complete seen nil))))]
    (doseq [{:keys [client]} (repeatedly watcher-count #(fixture/connect! fixture))]
      (fixture/run-bulk! in-flight #(add-watch (ls/atom client (str prefix %)) % receive-event)))
    (fn [caller]
      (let [seen (CompletableFuture.)]
        (.set pending caller [(record-increment! atoms caller) (AtomicLong. watcher-count) seen])
        (then (add (handles caller) 1) (constantly seen))))))

(defn prepare-add-and-remove-watch [fixture]
  (let [{[handle] :handles} (fixture/create-objects! fixture 1)]
    (fn [_]
      (add-watch handle ::key (fn [_ _ _ _]))
      (check-equal "the watch keys" [::key] (keys (.getWatches ^clojure.lang.IRef handle)))
      (remove-watch handle ::key))))

(defn prepare-many-functions
  "Draws from functions that have each run once."
  [{{:keys [create-increment]} :api :as fixture}]
  (let [increments (mapv create-increment (range (fixture/scale-count fixture 300 3)))
        atoms (create-caller-atoms! fixture 100)]
    (doseq [increment increments]
      @(apis/to-future ((increment-own-atom atoms increment) 0)))
    (increment-own-atom atoms #((increments (draw-index (count increments))) %))))

(defn prepare-new-function
  "Includes the compilation of the function by `eval`."
  [{{:keys [create-increment]} :api :as fixture}]
  (increment-own-atom (create-caller-atoms! fixture 100) #((create-increment 0) %)))

(defn prepare-slow-swap
  "Each function runs for about a millisecond."
  [fixture]
  (increment-own-atom
   (create-caller-atoms! fixture 100)
   (fn [handle]
     (ls/swap-async! handle #(assoc (update % "count" inc) "sum" (reduce + (map hash (range 50000))))))))

(defn- create-refs! [fixture ref-count]
  (fixture/create-objects! fixture ref-count :create-handle ls/ref))

(defn- draw-indexes
  "Returns `index-count` consecutive indexes below `bound`, from a random start."
  [index-count bound]
  (let [start (draw-index bound)]
    (mapv #(mod (+ start %) bound) (range index-count))))

(defn- increment-refs
  "Calls `transact`, which must increment the refs at `indexes` and return their number."
  [refs indexes transact]
  (run! #(record-increment! refs %) indexes)
  (then (transact) #(check-equal "the number of refs" (count indexes) %)))

(defn prepare-transaction [{:keys [client api] :as fixture} ref-count]
  (let [{:keys [handles] :as refs} (create-refs! fixture (fixture/scale-count fixture 20000 ref-count))
        {:keys [increment-all convert-list]} api]
    (fn [_]
      (let [indexes (draw-indexes ref-count (count handles))]
        (increment-refs refs indexes #(increment-all client (convert-list (mapv handles indexes))))))))

(defn prepare-read-only-transaction [{:keys [client api] :as fixture} ref-count]
  (let [{:keys [handles] :as refs} (create-refs! fixture (fixture/scale-count fixture 20000 ref-count))
        {:keys [sum-all convert-list increment-all]} api]
    (doseq [indexes (partition-all 1000 (range (count handles)))]
      @(apis/to-future
        (increment-refs refs indexes #(increment-all client (convert-list (mapv handles indexes))))))
    (fn [_]
      (then (sum-all client (convert-list (mapv handles (draw-indexes ref-count (count handles)))))
            #(check-equal "the sum" ref-count %)))))

(defn prepare-discovered-keys
  "The transaction reads the handles of its two refs from an atom."
  [{:keys [client prefix api] :as fixture}]
  (let [pair-count (fixture/scale-count fixture 5000 1)
        {:keys [handles] :as refs} (create-refs! fixture (* 2 pair-count))
        get-indexes (fn [pair] [(* 2 pair) (inc (* 2 pair))])
        directories (mapv #(ls/atom client (str prefix "directory/" %)) (range pair-count))]
    (fixture/run-bulk! pair-count
                       #((:create apis/async) (directories %) (mapv handles (get-indexes %))))
    (fixture/add-cleanup! fixture
                          (fn [] (fixture/run-bulk! pair-count #(ls/delete-async! (directories %)))))
    (fn [_]
      (let [pair (draw-index pair-count)]
        (increment-refs refs (get-indexes pair)
                        #((:increment-referenced api) client (directories pair)))))))

(defn prepare-captured-collection
  "The transaction captures a vector of many refs, from which a helper function selects two."
  [{:keys [client api] :as fixture}]
  (let [{:keys [handles] :as refs} (create-refs! fixture (fixture/scale-count fixture 2000 2))
        captured ((:convert-list api) handles)]
    (fn [_]
      (let [[i j :as indexes] (draw-indexes 2 (count handles))]
        (increment-refs refs indexes #((:increment-selected api) client captured i j))))))
