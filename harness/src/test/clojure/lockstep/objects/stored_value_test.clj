(ns lockstep.objects.stored-value-test
  "Properties of stored values and of exceptions that must survive the codec, inside the sandbox too."
  (:require [clojure.test :refer [are deftest is testing use-fixtures]]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture
             :refer [catch-error-type catch-exception client create-atom create-ref]])
  (:import (clojure.lang ExceptionInfo)
           (java.time LocalDate)
           (java.time.format DateTimeParseException)
           (java.util Collection EnumMap EnumSet IllegalFormatConversionException LinkedHashMap Map)
           (java.util.regex PatternSyntaxException)
           (lockstep.objects SampleTypes$OverweightException SampleTypes$Priority SampleTypes$Shipment)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(defprotocol Ranked (get-rank [this]))
(defrecord Bin [^long total])
(defrecord Job [rank] Ranked (get-rank [_] rank))
(defrecord Other [id])

(def ^:dynamic *direction* 1)

(defrecord Stop [minute]
  Comparable
  (compareTo [_ other] (* *direction* (compare minute (:minute other)))))

(def priorities (vec (SampleTypes$Priority/values)))

(deftest primitive-fields-convert-their-values
  (let [bin (create-atom (->Bin 10))]
    (is (= (->Bin 12) (swap! bin update :total * 1.25) @bin))
    (is (instance? ClassCastException (catch-exception (swap! bin assoc :total "many"))))
    (is (= (->Bin 12) @bin)))
  (let [bin (create-ref (->Bin 10))]
    (is (= (->Bin 12) (ls/dosync (alter bin update :total * 1.25)))))
  (is (= (->Bin 2) @(ls/swap-async! (create-atom (->Bin 1)) #(assoc % :total 2.5)))))

(deftest repeated-asynchronous-calls-keep-their-order
  (testing "if all of them need the class"
    (let [bin (create-atom (assoc (->Bin 0) :history []))
          append (fn [bin index] (-> bin (assoc :total 0.5) (update :history conj index)))
          results (mapv #(ls/swap-async! bin append %) (range 2000))]
      (is (= (range 2001) (:history (swap! bin append 2000))))
      (is (= (range 2000) (map (comp peek :history deref) results)))))
  (testing "if a later one does not"
    (let [bin (create-atom (assoc (->Bin 0) :history []))
          append (fn [bin index]
                   (-> bin (assoc :total (if (even? index) 0.5 1)) (update :history conj index)))
          results (mapv #(ls/swap-async! bin append %) (range 200))]
      (is (= (range 200) (:history @bin)))
      (is (= (range 200) (map (comp peek :history deref) results)))))
  (testing "on many atoms"
    (let [bins (vec (repeatedly 300 #(create-atom (assoc (->Bin 0) :history []))))
          append (fn [bin index]
                   (-> bin (assoc :total (if (zero? index) 0.25 1)) (update :history conj index)))]
      (doseq [bin bins
              index (range 3)]
        (ls/swap-async! bin append index))
      (is (= #{[0 1 2]} (set (map (comp :history deref) bins)))))))

(deftest records-keep-their-interfaces
  (let [route (create-atom [(->Stop 2) (->Stop 1)])]
    (is (true? (ls/dosync (instance? Comparable (first @route)))))
    (is (= [1 2] (map :minute (swap! route sort))))
    (testing "the repeated call has the caller's bindings"
      (is (= [2 1] (map :minute @(binding [*direction* -1] (ls/swap-async! route #(sort %))))))))
  (let [schedule (create-atom {:stops (sorted-set (->Stop 2) (->Stop 1))})]
    (is (= 1 (:version (swap! schedule assoc :version 1))))
    (is (= [(->Stop 2)] (seq (:stops (swap! schedule update :stops #(disj % (first %)))))))))

(deftest records-are-immutable-java-maps
  (are [f] (= (f (->Other 1)) (swap! (create-atom (->Other 1)) f))
    #(mapv (fn [type] (instance? type %)) [java.io.Serializable java.util.AbstractMap])
    (fn [^Map other] [(.keySet other) (.values other) (.entrySet other) (.containsValue other 1)])
    (fn [^Map other] (try (.clear other) (catch UnsupportedOperationException _ :immutable)))
    #(assoc % nil 2)
    #(conj % [:a 1] {:b 2} nil (seq {:id 3}))))

(deftest validators-see-the-behavior-of-records
  (let [route (create-atom [(->Stop 1)]
                           :validator #(and (not (instance? Other %)) (= % (sort %))))]
    (is (= [1 2] (map :minute (swap! route conj (->Stop 2)))))
    (is (instance? IllegalStateException (catch-exception (swap! route reverse))))))

(deftest validators-see-the-behavior-of-records-that-their-bundle-lacks
  (let [route (create-atom [] :validator #(and (not (instance? Other %)) (= % (sort %))))]
    (is (= [1 2] (map :minute (swap! route conj (->Stop 1) (->Stop 2)))))
    (is (instance? IllegalStateException (catch-exception (swap! route conj (->Stop 0)))))))

(deftest stored-comparators-call-protocols-on-elements
  (let [jobs (create-atom (sorted-set-by #(compare (get-rank %1) (get-rank %2)) (->Job 3) (->Job 1)))]
    (is (= [1 2 3] (map :rank (swap! jobs conj (->Job 2)))))
    (is (= [2 3] (map :rank (swap! jobs #(disj % (first %))))))
    (is (= [0 2 3] (map :rank (conj @jobs (->Job 0)))))))

(deftest enums-and-java-records-keep-their-classes
  (are [value f] (= (f value) (swap! (create-atom value) f))
    priorities #(mapv str %)
    (reverse priorities) #(vec (sort %))
    (first priorities) #(instance? Enum %)
    (SampleTypes$Shipment. 1 (first priorities)) #(vector (map? %) (:weight %) (str %))
    (into-array priorities) #(.getName (class %))
    (into-array [(->Other 1)]) #(.getName (class (aclone ^objects %)))))

(deftest java-collections-keep-their-order-rules
  (let [[low normal high] priorities]
    (is (= [low high] (seq (swap! (create-atom (EnumSet/of ^Enum high)) #(doto ^Collection % (.add low))))))
    (is (= [low normal]
           (keys (swap! (create-atom (doto (EnumMap. SampleTypes$Priority) (.put ^Enum normal 1)))
                        #(doto ^Map % (.put low 2)))))))
  (let [cache (doto (LinkedHashMap. 16 0.75 true) (.put :a 1) (.put :b 2))]
    (is (= [:b :a] (keys (swap! (create-atom cache) #(doto ^Map % (.get :a))))))))

(deftest every-copy-has-the-same-order
  (doseq [elements [(for [priority priorities, id (range 5)] {:id id :priority priority})
                    (map #(re-pattern (str %)) (range 20))]]
    (let [pending (create-atom (set elements))
          drained (repeatedly 20 (fn [] (ffirst (swap-vals! pending #(disj % (first %))))))]
      (is (= (sort (map str elements)) (sort (map str drained))))))
  (let [patterns (create-atom (set (map #(re-pattern (str %)) (range 20))))]
    (is (compare-and-set! patterns @patterns :replaced))))

(deftest collections-keep-their-details
  (are [value f] (= (f value) (swap! (create-atom value) f))
    (conj (with-meta '(:a) {:k 1}) :b) #(meta (pop %))
    (cons 1 '(2)) #(peek (rest %))
    (with-meta (cons 1 [2]) {:k 1}) #(vector (meta %) (meta (rest %)))
    (vector-of :int 1) #(conj % 2.5)
    (subvec (vector-of :int 1 2) 1) #(conj % 2.5)
    (let [pattern #"a"] [pattern {pattern :found}]) #(get (second %) (first %))))

(deftest names-with-unpaired-surrogates-are-refused
  (doseq [object-name [(str "user/" (char 0xD83D)) (str (char 0xDE00) "x")]]
    (is (thrown-with-msg? IllegalArgumentException #"unpaired surrogate" (ls/atom client object-name 0))))
  (is (= 1 @(ls/atom client "user/\ud83d\ude00" 1))))

(defn get-weight [parcel] (/ 2 (count (:items parcel))))

(deftest exceptions-keep-class-fields-and-frames
  (let [state (create-atom "x")]
    (let [^DateTimeParseException thrown (catch-exception (swap! state #(LocalDate/parse %)))]
      (is (= ["x" 0] [(.getParsedString thrown) (.getErrorIndex thrown)])))
    (let [^PatternSyntaxException thrown (catch-exception (swap! state (fn [_] (re-pattern "("))))]
      (is (= "(" (.getPattern thrown))))
    (doseq [value ["x" 1.5 :x [1]]
            :let [^IllegalFormatConversionException thrown
                  (catch-exception (swap! state (fn [_] (format "%d" value))))]]
      (is (= (class value) (.getArgumentClass thrown))))
    (let [^SampleTypes$OverweightException thrown
          (catch-exception (swap! state (fn [_] (throw (SampleTypes$OverweightException. 7 5)))))]
      (is (= [2 "the weight 7 exceeds 5"] [(.getExcess thrown) (ex-message thrown)])))
    (let [^Throwable thrown (catch-exception (swap! state #(get-weight %)))
          class-names (map #(.getClassName ^StackTraceElement %) (.getStackTrace thrown))]
      (is (instance? ArithmeticException thrown))
      (is (= "clojure.lang.Numbers" (first class-names)))
      (is (some #{"lockstep.objects.stored_value_test$get_weight"} class-names))
      (is (some #{"clojure.core$swap_BANG_"} class-names))
      (is (not-any? #(re-find #"^lockstep\.(sandbox|shard)" %) class-names)))))

(deftest exceptions-keep-the-data-that-fits
  (doseq [create-data [#(byte-array 6000000) #(apply str (repeat 6000 (apply str (repeat 1000 "x"))))
                       #(range) #(map inc (range)) #(repeatedly (constantly 1)) #(map / [0])]]
    (let [thrown (catch-exception
                  (swap! (create-atom 0) (fn [_] (throw (ex-info "full" {:type :full :data (create-data)})))))]
      (is (= [ExceptionInfo "full" :full] [(class thrown) (ex-message thrown) (:type (ex-data thrown))]))
      (is (re-find #"^#omitted" (:data (ex-data thrown)))))))

(deftest a-record-whose-class-cannot-be-shipped-is-refused-only-where-it-matters
  (let [state (create-atom nil)
        define-record #(binding [*ns* (the-ns 'lockstep.objects.stored-value-test)] (eval %))]
    (reset! state (define-record '(do (defrecord Label [text] Object (toString [_] text)) (->Label "a"))))
    (define-record '(defrecord Label [text] Object (toString [_] (slurp text))))
    (is (= "b" (:text (swap! state #(assoc % :text "b")))))
    (is (= :lockstep/function-rejected (catch-error-type (swap! state #(str %)))))))
