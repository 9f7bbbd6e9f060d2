(ns lockstep.objects.record-version-test
  "A stored record is the same value on a server as in the caller, whichever version of its class wrote it."
  (:require [clojure.test :refer [are deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture :refer [catch-error-type catch-exception create-atom]]))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(defn- define-parcel
  "Defines another version of the record Parcel, and returns a function that creates one from a map."
  [fields & methods]
  (binding [*ns* (the-ns 'lockstep.objects.record-version-test)]
    (eval (list 'do (list* 'defrecord 'Parcel fields methods) 'map->Parcel))))

(deftest functions-see-the-version-of-their-caller
  (doseq [[old-fields new-fields] '[[[id] [id weight]]
                                    [[id weight] [id]]
                                    [[id weight] [weight id]]
                                    [[id] [^long id ^long weight]]]
          f [#(mapv keys %)
             #(mapv (fn [parcel] (get parcel :weight :absent)) %)
             #(mapv (fn [parcel] (update parcel :id * 1.25)) %)
             #(mapv (fn [parcel] (record? (dissoc parcel :weight))) %)
             #(mapv hash %)]]
    (let [parcels (create-atom [((define-parcel old-fields) {:id 10})])]
      (define-parcel new-fields)
      (is (= (f @parcels) (swap! parcels f)) (pr-str old-fields new-fields)))))

(deftest stored-records-equal-those-of-another-version
  (doseq [[old-fields new-fields] '[[[id] [id weight]] [[id weight] [id]]]]
    (let [old-parcel ((define-parcel old-fields) {:id 1})
          [single pending counts] (mapv create-atom [old-parcel #{old-parcel} {old-parcel 10}])
          parcel ((define-parcel new-fields) {:id 1})]
      (is (true? (ls/dosync (= parcel @single))))
      (is (compare-and-set! single @single :replaced))
      (is (= #{} (swap! pending disj parcel)))
      (is (= [15] (vals (swap! counts update parcel (fnil + 0) 5)))))))

(deftest an-older-version-keeps-the-fields-that-it-lacks
  (let [entries [{:id 1 :weight 0 :note nil} {:id 2 :weight 5 :note 0}]
        state (create-atom {:parcels (mapv (define-parcel '[id ^long weight note]) entries)})]
    (define-parcel '[id])
    (swap! state assoc :version 1)
    (reset! state @state)
    (is (= (mapv (define-parcel '[id ^long weight note]) entries) (:parcels @state)))))

;; It only looks like a record, so no call can list its layout.
(deftype Imitation [id] clojure.lang.IRecord)

(defrecord Zone [id])

(def embargoed-zones #{(->Zone "x")})
(def zone-ranks {(->Zone "north") 1 (->Zone "south") 2 (->Zone "west") 3})

(deftest validators-find-records-equal-to-their-own
  (let [captured-zones #{(->Zone "x")}]
    (are [validator] (let [zone (create-atom (->Zone "north") :validator validator)]
                       (and (instance? IllegalStateException (catch-exception (swap! zone (fn [_] (->Zone "x")))))
                            (= (->Zone "south") (swap! zone (fn [_] (->Zone "south"))))))
      #(not (embargoed-zones %))
      (complement captured-zones)))
  (testing "after a deploy has added a field"
    (let [forbidden ((define-parcel '[id]) {:id 1})
          state (create-atom nil :validator #(not= forbidden %))
          create-parcel (define-parcel '[id weight])]
      (is (thrown? IllegalStateException (reset! state (create-parcel {:id 1}))))
      (is (thrown? IllegalStateException (swap! state (fn [_] (create-parcel {:id 1}))))))))

(deftest comparators-find-records-equal-to-their-own
  (let [route (create-atom (sorted-set-by #(compare (zone-ranks %1) (zone-ranks %2)) (->Zone "north")))]
    (is (= ["north" "west"] (map :id (swap! route #(conj % (->Zone "west"))))))
    (is (= ["north" "south" "west"] (map :id (conj @route (->Zone "south")))))))

(deftest stored-records-get-the-methods-and-defaults-of-a-newer-version
  (let [parcels (create-atom (mapv (define-parcel '[id]) [{:id 2} {:id 1}]))]
    (define-parcel '[id ^boolean fragile]
      'Object '(toString [_] (str "P-" id))
      'Comparable '(compareTo [_ other] (compare id (:id other))))
    (is (= [] (ls/dosync (filterv :fragile @parcels))))
    (is (= ["P-1" "P-2"] (swap! parcels #(mapv str (sort %)))))))

(defn- remove-all-in-order [queue]
  (mapv (fn [_] (:id (ffirst (swap-vals! queue #(disj % (first %)))))) @queue))

(deftest stored-functions-see-a-zero-that-the-caller-has-no-field-for
  (let [parcels (mapv (define-parcel '[id ^long priority]) (for [id (range -2 3)] {:id id :priority id}))
        van (create-atom {:parcels parcels} :validator (fn [van] (every? #(< (:priority %) 10) (:parcels van))))]
    (define-parcel '[id])
    (is (= 1 (:trip-count (swap! van assoc :trip-count 1))))
    (is (= 1 (:trip-count (reset! van @van))))))

(deftest an-update-does-not-convert-the-records-that-it-leaves-unchanged
  (let [state (create-atom {:parcel (with-meta ((define-parcel '[^long id]) {:id 1}) {:source :scan})})]
    (define-parcel '[^double id ^long weight])
    (swap! state assoc :version 2)
    (is (= ((define-parcel '[^long id]) {:id 1}) (:parcel @state)))))

(deftest a-sorted-set-finds-its-elements-in-another-version
  (let [parcels (map (define-parcel '[id]) (for [id (range 10)] {:id id}))
        queue (create-atom (apply sorted-set-by #(compare (hash %1) (hash %2)) parcels))]
    (doseq [fields '[[id note] [id] [id ^long weight]]]
      (define-parcel fields)
      (is (ls/dosync (every? @queue @queue)))
      (is (every? @queue @queue))
      (swap! queue vary-meta assoc :field-count (count fields)))
    (is (= (range 10) (sort (remove-all-in-order queue))))))

(deftest a-version-that-cannot-hold-a-key-is-refused
  (doseq [create-table [#(hash-map % 1) #(array-map [%] 1) hash-set #(sorted-set-by (fn [a b] (compare (:id a) (:id b))) %)]
          [old-fields new-fields values] '[[[id] [id ^long shelf] {:id 0 :shelf 0}]
                                           [[id] [id note] {:id 0 :note "fragile"}]
                                           [[^long id] [^double id] {:id 0.0}]]]
    (let [table (create-atom (create-table ((define-parcel new-fields) values)))]
      (define-parcel old-fields)
      (is (= :lockstep/function-rejected (catch-error-type (swap! table vary-meta assoc :version 1))))
      (is (thrown-with-msg? RuntimeException #"Parcel cannot hold" @table))
      (is (= (create-table ((define-parcel new-fields) values)) @table)))))

(defn- evaluate-form
  "Compiles `form` against the current version of Parcel."
  [form]
  (binding [*ns* (the-ns 'lockstep.objects.record-version-test) *warn-on-reflection* false]
    (eval form)))

(deftest an-update-that-ships-the-class-does-not-convert-unchanged-records
  (let [create-state #(let [parcel ((define-parcel '[^long id]) {:id 1})]
                        {:parcels [parcel (with-meta parcel {:source :scan})] :booked #{parcel}})
        state (create-atom (create-state))]
    (define-parcel '[^double id ^long weight])
    (is (= 2 (:count (swap! state (evaluate-form '(fn [state]
                                                    (assoc state :count (count (filter #(instance? Parcel %) (:parcels state))))))))))
    (is (= (assoc (create-state) :count 2) @state))
    (is (= [nil {:source :scan}] (map meta (:parcels @state))))))

(deftest type-tests-do-not-miss-a-record-that-the-class-cannot-hold
  (doseq [[expected form] '[[:lockstep/function-rejected #(instance? Parcel %)]
                            [:lockstep/function-rejected (partial instance? Parcel)]
                            [:lockstep/function-rejected #(.isInstance (identity Parcel) %)]
                            [:lockstep/function-rejected #(try (cast Parcel %) (catch ClassCastException _ nil))]
                            [:lockstep/function-rejected #(instance? Comparable %)]
                            [nil #(= Parcel (class %))]
                            [nil #(= Parcel (.getClass %))]
                            [nil #(= {:id 0.5} (into {} %))]
                            [nil #(.endsWith (pr-str %) "Parcel{:id 0.5}")]
                            [nil (do (defprotocol Item (parcel? [item]))
                                     (extend-protocol Item Parcel (parcel? [_] true) Object (parcel? [_] false))
                                     parcel?)]
                            [nil (do (defmulti shippable? class)
                                     (defmethod shippable? Parcel [_] true)
                                     (defmethod shippable? :default [_] false)
                                     shippable?)]]]
    (let [parcels (create-atom [((define-parcel '[^double id]) {:id 0.5})])
          _ (define-parcel '[^long id] 'Comparable '(compareTo [_ _] 0))
          predicate (evaluate-form form)
          create-parcel (evaluate-form '#(Parcel. 1))]
      (is (= expected (catch-error-type (swap! parcels #(do (create-parcel) (filterv predicate %))))) (pr-str form))
      (is (= 1 (count @parcels)) (pr-str form)))))

(deftest no-catch-receives-the-refusal-of-a-key
  (doseq [read-table [deref (comp :table meta) #(alter % identity)]]
    (let [create-table #(hash-set ((define-parcel '[id note]) {:id 1 :note "fragile"}))
          table (create-table)
          parcels (fixture/create-ref table :meta {:table table})]
      (define-parcel '[id])
      (is (= :lockstep/function-rejected
             (catch-error-type (ls/dosync (ref-set parcels (try (read-table parcels) (catch Exception _ #{})))))))
      (is (= (create-table) @parcels)))))

(deftest compare-and-set-matches-a-converted-record-with-an-array
  (let [parcel (create-atom ((define-parcel '[label]) {:label (byte-array 1)}))]
    (define-parcel '[label note])
    (is (not (compare-and-set! parcel (assoc @parcel :note "fragile") :replaced)))
    (is (compare-and-set! parcel @parcel :replaced))))

(deftest a-record-with-a-nil-field-is-no-ordering-key
  (let [tasks (lsa/chan fixture/client (fixture/generate-name) 10)
        parcel ((define-parcel '[id note]) {:id 1})]
    (is (thrown-with-msg? IllegalArgumentException #":note is nil" (lsa/put! tasks :task {:key parcel})))
    (is (thrown-with-msg? IllegalArgumentException #":note is nil" (ls/dosync (lsa/put! tasks :task {:key parcel}))))
    (is (ls/dosync (lsa/put! tasks :task {:key (into {} parcel)})))))
