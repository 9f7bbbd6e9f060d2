(ns lockstep.project.recipe-test
  "Runs the code of docs/recipes.md through the failures that it claims to handle. DocumentationTest
  checks the stated results, which cover the repair from a backup and the rolling deploy."
  (:require [clojure.string :as string]
            [clojure.test :refer [deftest]]
            [lockstep.async.fixtures]
            [lockstep.core :as ls]
            [lockstep.testing :as testing]))

(set! *warn-on-reflection* true)

(defn- read-forms
  "Returns the Clojure forms under heading."
  [heading]
  (let [section (->> (string/split (slurp "../docs/recipes.md") #"(?m)^## ")
                     (filter #(string/starts-with? % (str heading "\n")))
                     first)
        blocks (map second (re-seq #"(?s)```clojure\n(.*?)```" section))]
    (read-string (str "[" (string/join blocks) "]"))))

(defn- evaluate-with-recipes [headings forms]
  (testing/with-cluster [cluster {:nodes 1 :shards 4}]
    (with-open [client (ls/connect (testing/servers cluster))]
      (binding [*ns* (create-ns (gensym "recipe"))
                *warn-on-reflection* false]
        (refer-clojure)
        (require '[clojure.core.async :as a] '[clojure.test :refer [is]] '[lockstep.async :as lsa]
                 '[lockstep.async.fixtures :refer [await-value catch-type take-value wait-until]]
                 '[lockstep.core :as ls])
        (intern *ns* 'client client)
        (intern *ns* 'servers (testing/servers cluster))
        (run! eval (concat (mapcat read-forms headings) forms))))))

(defmacro ^:private with-recipes
  "Evaluates the sections with headings on a new cluster, and then body in their namespace."
  [headings & body]
  `(evaluate-with-recipes ~headings '~body))

(deftest intake-confirms-each-order-once-and-only-if-it-is-queued
  (with-recipes ["Idempotent intake" "Access over HTTP"]
    (defn post-order [request-id]
      (:status (handle-order-request {:headers {"idempotency-key" request-id}
                                      :body (java.io.StringReader. "{:parcel 9}")})))
    (is (= [400 400 400] (map post-order [nil "" (apply str (repeat 600 "x"))])))
    (a/close! orders)
    (is (= 500 (post-order "retried")))
    (lsa/delete! orders)
    (lsa/chan client "orders" 1024)
    (is (= (repeat 8 202) (map await-value (mapv #(future (post-order %)) (repeat 8 "retried")))))
    (is (= [9] (map (comp :parcel :value) (lsa/peek-values orders))))
    (.close client)
    (is (= 503 (post-order "unavailable")))))

(deftest replayed-dead-letters-keep-their-key-and-are-never-lost
  (let [move (first (filter #(string/includes? (str %) "(lsa/ack! failed-labels") (read-forms "Retries")))]
    (evaluate-with-recipes
     ["Retries"]
     [(list 'defn 'move-back! '[dead-letter] move)
      '(lsa/ack! labels (take-value labels))
      '(dotimes [stop 4] (lsa/put! labels {:stop stop} {:key 7}))
      '(with-open [_ (lsa/consume labels print-label! {:max-attempts 1 :dead-letter failed-labels :on-error identity})]
         (wait-until #(= 4 (:buffered (lsa/get-stats failed-labels)))))
      '(dotimes [_ 3] (move-back! (take-value failed-labels)))
      '(is (= [[0 7] [1 7] [2 7]] (map (juxt (comp :stop :value) :key) (lsa/peek-values labels))))
      '(a/close! labels)
      '(let [letter (take-value failed-labels)]
         (is (= :lockstep/not-found (catch-type (move-back! letter))))
         (is (lsa/held? failed-labels letter)))])))

(deftest retry-of-a-subscription-reaches-no-other-one
  (with-recipes ["Dead letters of a subscription"]
    (def billing (lsa/subscribe parcel-events "billing"))
    (is (= [{:parcel 7 :status :delivered} nil]
           [(take-value (lsa/auto-ack billing))
            (do (wait-until #(zero? (:held (lsa/get-stats billing)))) (a/poll! billing))]))
    (is (not (re-find #"put on its topic$" (try (ls/dosync (lsa/put! emails :letter))
                                                (catch Exception e (ex-message e))))))))

(deftest parcel-gets-its-next-offer-only-after-an-expiry
  (with-recipes ["Idempotent intake" "Scheduling"]
    (defn expire-next-offer! [] (expire-offer! (take-value offer-deadlines)))
    (is (true? (make-offer! 42 8 1)))
    (is (thrown-with-msg? Exception #"already has an offer" (make-offer! 42 9 1)))
    (expire-next-offer!)
    (is (= {:parcel 42 :driver 8 :state :expired} (a/poll! expired-offers)))
    (make-offer! 42 9 1)
    (ls/dosync (alter (ls/ref client "offer/42") assoc :state :accepted))
    (expire-next-offer!)
    (is (= [nil :accepted] [(a/poll! expired-offers) (:state @(ls/ref client "offer/42"))]))))

(deftest route-keeps-its-order-when-a-worker-dies
  (with-recipes ["Order per driver"]
    (dotimes [stop 3] (lsa/put! stops {:driver 9 :stop stop :last? (= stop 2)} {:key 9}))
    (let [worker (ls/connect servers)
          lost-stop (take-value (lsa/get-chan worker "stops"))]
      (with-open [_ (lsa/consume stops record-stop! {:concurrency 8})]
        (.close worker)
        (is (= [9 [0 1 2]] (take-value finished-routes)))
        (is (= :lockstep/delivery-revoked (catch-type (record-stop! lost-stop))))))))

(deftest request-ends-at-its-timeout-while-the-service-is-down
  (with-recipes ["Request and reply"]
    (lsa/set-buffer! quote-requests 2)
    (is (= (repeat 6 nil) (await-value (future (mapv #(request-quote % 200) (range 6))))))
    (with-open [_ (lsa/consume quote-requests answer-quote!)]
      (is (= {:cents 120} (request-quote 1 60000))))))

(deftest singleton-job-survives-a-dead-holder-and-many-failures
  (with-recipes ["A singleton job"]
    (def lost-period (with-open [worker (ls/connect servers)]
                       (take-value (lsa/get-chan worker "billing/tokens"))))
    (while (a/poll! (lsa/auto-ack invoices)))
    (let [failure-count (atom 0)
          run-period! run-billing!]
      (with-redefs [run-billing! #(if (< 5 (swap! failure-count inc))
                                    (run-period! %)
                                    (throw (ex-info "the database is offline" {})))]
        (with-open [_ (start-billing!)]
          (is (= [lost-period (inc lost-period)]
                 (repeatedly 2 #(:period (take-value (lsa/auto-ack invoices)))))))))))

(deftest reconciliation-overwrites-no-newer-write
  (with-recipes ["Reconciliation"]
    (def payment (ls/ref client "payment/2"))
    (with-redefs [fetch-provider-state (fn [id]
                                         (when (= 2 id) (ls/dosync (alter payment assoc :state :refunded)))
                                         :paid)]
      (is (= [] (reconcile-payments!))))
    (is (= :refunded (:state @payment)))))
