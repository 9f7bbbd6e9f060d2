(ns lockstep.objects.prediction-test
  (:require [clojure.test :refer [deftest is testing]]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.core.prediction :as prediction])
  (:import (java.lang.reflect Field Modifier)
           (lockstep.handle Prediction ReferenceHandle Store)))

(set! *warn-on-reflection* true)

(def ^:private store
  (reify Store
    (readValue [_ target] (str "value of " target))))

(def depots (mapv #(ls/ref store (str "depot/" %)) (range 100)))

(defn- describe-transaction [body ^Prediction prediction]
  (let [^Prediction prediction (or prediction Prediction/EMPTY)]
    {:body body
     :captured (vec (for [^Field field (.getDeclaredFields (class body))
                          :when (not (Modifier/isStatic (.getModifiers field)))]
                      (.get (doto field (.setAccessible true)) body)))
     :keys (set (for [handle (.keys prediction) :when (instance? ReferenceHandle handle)]
                  (str (.getName ^ReferenceHandle handle))))
     :puts (.putChannels prediction)}))

(defmacro ^:private predict [& body]
  (prediction/expand-transaction `describe-transaction &env body))

(deftest selected-and-built-handles-are-predicted
  (let [task {:from 3 :driver 7 :route [10 20]}
        world {:depots depots}]
    (is (= #{"depot/3" "depot/4" "depot/10" "depot/20" "driver/7"}
           (:keys (predict (alter (depots (:from task)) inc)
                           (let [{:keys [from route]} task
                                 [start] route]
                             (when @(nth depots (inc from))
                               (ensure (get-in world [:depots start]))))
                           (-> world :depots (get (second (:route task))) (commute inc))
                           (swap! (ls/atom store (str "driver/" (:driver task))) inc)))))))

(deftest map-and-set-literals-are-predicted
  (let [local-depots depots
        channel ::channel
        {:keys [keys puts]} (predict {:stock #{(alter (local-depots 1) inc)}
                                      :sent? (lsa/put! channel 1)})]
    (is (= #{"depot/1"} keys))
    (is (= [channel] puts))))

(deftest prediction-runs-no-application-code-and-never-throws
  (let [call-count (atom 0)
        select (fn [_] (swap! call-count inc))
        endless (map select (range))
        text "text"]
    (is (= #{} (:keys (predict (select 1) (nth endless 5) (first endless) (depots endless)
                               (ls/ref store (str endless)) (depots (inc text)) (depots 1000)
                               (ls/ref store "")))))
    (is (zero? @call-count))))

(deftest shadowed-names-are-not-predicted
  (let [index 1]
    (is (= #{} (:keys (predict (let [index @(identity index)] (depots index))
                               (for [index [2]] (depots index))
                               (let [{:keys [index] :or {index 3}} {}] (depots index))
                               (let [nth vector] (nth depots index))))))))

(deftest selected-collection-is-not-captured
  (let [local-depots depots
        from 1]
    (let [{:keys [body captured]} (predict [@(local-depots from) @(nth local-depots 2)])]
      (is (not-any? #{depots} captured))
      (is (= ["value of ref \"depot/1\"" "value of ref \"depot/2\""] (body))))
    (testing "unless a selection finds no handle"
      (let [{:keys [body captured]} (predict [(local-depots from) (local-depots 500)])]
        (is (some #{depots} captured))
        (is (thrown? IndexOutOfBoundsException (body)))))
    (testing "or the body has another use for it"
      (is (= [(depots 1) 100] ((:body (predict [(local-depots from) (count local-depots)]))))))))

(deftest only-certain-puts-are-predicted
  (let [input :input certain :certain conditional :conditional task {:id 1}]
    (is (= {:puts [:certain]}
           (select-keys (predict (lsa/put! certain 1)
                                 (if (:id task)
                                   (do (lsa/put! conditional 2) (lsa/ack! input task))
                                   (lsa/ack! input task)))
                        [:puts])))))

(deftest only-the-locals-of-a-pattern-shadow-macros
  (let [local-depots depots
        index 0
        order {:for [1 2] 'for [1 2]}]
    (doseq [{:keys [body]} [(predict (let [{indexes :for} order] (for [index indexes] (local-depots index))))
                            (predict (let [{indexes 'for} order] (for [index indexes] (local-depots index))))
                            (predict (let [{:keys [indexes] :or {indexes (for [n [1 2]] n)}} order]
                                       (for [index indexes] (local-depots index))))]]
      (is (= [(depots 1) (depots 2)] (body))))))
