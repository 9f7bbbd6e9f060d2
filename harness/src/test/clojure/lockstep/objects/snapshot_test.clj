(ns lockstep.objects.snapshot-test
  "Snapshots, and backups behind the same interface."
  (:require [clojure.test :refer [are deftest is testing use-fixtures]]
            [lockstep.async :as lsa]
            [lockstep.core :as ls]
            [lockstep.objects.fixture :as fixture
             :refer [catch-error-type catch-exception client cluster create-atom create-ref generate-name
                     wait-until]])
  (:import (java.io File IOException)
           (java.nio.file Files OpenOption)
           (java.util Arrays)
           (lockstep.admin.client ShardAdmin)
           (lockstep.client Snapshot)
           (lockstep.protocol ObjectName)
           (lockstep.recovery ClusterBackup)
           (lockstep.testing TestCluster)))

(set! *warn-on-reflection* true)

(use-fixtures :once fixture/with-client)

(defn- get-admin [] (.getAdmin ^TestCluster cluster))

(defn- write-backup ^File []
  (let [file (doto (File/createTempFile "snapshot-test" ".backup") .deleteOnExit)]
    (ClusterBackup/writeBackup (get-admin) (.toPath file))
    file))

(def ^:private openers
  {"a snapshot" #(ls/snapshot client)
   "a backup" #(ls/open-backup client (write-backup))})

(defmacro ^:private with-each-opener [[opener] & body]
  `(doseq [[label# ~opener] openers]
     (testing label# ~@body)))

(deftest has-the-earlier-writes-only
  (with-each-opener [open]
    (let [prefix (str (generate-name) "/")
          expected (into {} (map (fn [index] [(ls/atom-async client (str prefix index) index) index])) (range 3000))
          expected (update-keys expected deref)
          [changed deleted] (keys expected)
          created (ls/atom client (str prefix "created"))]
      (lsa/chan client (str prefix "channel"))
      (with-open [^Snapshot snapshot (open)]
        (reset! changed :changed)
        (ls/delete! deleted)
        (run! deref (mapv #(ls/atom-async client (str prefix "later/" %) %) (range 3000)))
        (ls/create! created 1)
        (is (= 3000 (count (into [] (ls/scan snapshot prefix)))))
        (is (= expected (into {} (ls/scan snapshot prefix))))
        (is (every? (fn [[handle value]] (= value (ls/get-value snapshot handle))) expected))
        (is (= :lockstep/not-found (catch-error-type (ls/get-value snapshot created))))
        (is (= :absent (ls/get-value snapshot created :absent)))
        (is (empty? (ls/scan snapshot "absent/")))))))

(deftest handles-are-the-live-ones
  (with-each-opener [open]
    (let [name (generate-name)
          target (create-ref nil)
          holder (ls/atom client name {:target target})]
      (with-open [^Snapshot snapshot (open)]
        (is (nil? (ls/get-value snapshot target :absent)))
        (is (= :lockstep/not-found (catch-error-type (ls/get-value snapshot (ls/ref client name)))))
        (let [stored (:target (ls/get-value snapshot holder))]
          (ls/dosync (ref-set stored 2))
          (is (= [target 2] [stored @target])))))))

(deftest moved-key-is-read-and-listed-once
  (with-each-opener [open]
    (let [tag (str "{" (gensym) "}")
          handle (ls/atom client (str tag "key") 0)
          home (.getShard (ObjectName/of tag) 8)
          shards (ShardAdmin. (get-admin))]
      (.moveKey shards (str tag "key") (mod (inc home) 8))
      (swap! handle inc)
      (with-open [^Snapshot snapshot (open)]
        (swap! handle inc)
        (.moveKey shards (str tag "key") home)
        (is (= 1 (ls/get-value snapshot handle)))
        (is (= [[handle 1]] (vec (ls/scan snapshot tag))))))))

(deftest reads-throw-after-the-end
  (with-each-opener [open]
    (let [prefix (generate-name)
          [handle] (mapv #(ls/atom client (str prefix "/" %) %) (range 2))
          ^Snapshot snapshot (open)
          iterator (.iterator ^Iterable (ls/scan snapshot prefix))]
      (.next iterator)
      (dotimes [_ 2] (.close snapshot))
      (are [form] (= :lockstep/snapshot-lost (catch-error-type form))
        (ls/get-value snapshot handle)
        (ls/get-value snapshot handle :absent)
        (vec (ls/scan snapshot prefix))
        (.next iterator))))
  (let [handle (create-atom 1)
        expiring (ls/snapshot client :ttl-ms 50)
        orphan (with-open [other (fixture/connect)] (ls/snapshot other))]
    (is (wait-until #(= :lockstep/snapshot-lost (catch-error-type (ls/get-value expiring handle)))))
    (is (re-find #"client is closed" (ex-message (catch-exception (ls/get-value orphan handle)))))))

(deftest concurrent-callers-see-their-own-writes
  (is (every? true? (->> (range 16)
                         (mapv (fn [_]
                                 (future
                                   (let [handle (create-atom 0)]
                                     (every? (fn [_]
                                               (let [value (swap! handle inc)]
                                                 (with-open [snapshot (ls/snapshot client)]
                                                   (swap! handle inc)
                                                   (= value (ls/get-value snapshot handle)))))
                                             (range 5))))))
                         (map deref)))))

(deftest bad-input-is-refused
  (with-open [snapshot (ls/snapshot client)]
    (let [handle (create-atom 1)]
      (are [form] (thrown? IllegalArgumentException form)
        (ls/snapshot snapshot)
        (ls/snapshot client :ttl 1)
        (ls/snapshot client :ttl-ms 0)
        (ls/snapshot client :ttl-ms 3600001)
        (ls/get-value client handle)
        (ls/get-value snapshot "name")
        (ls/scan snapshot nil)
        (ls/set-validators! snapshot "a" nil)
        (ls/open-backup client nil))
      (are [form] (= :lockstep/function-rejected (catch-error-type (ls/dosync form)))
        (ls/get-value snapshot handle)
        (ls/snapshot client))))
  (let [file (write-backup)
        content (Files/readAllBytes (.toPath file))]
    (Files/write (.toPath file) (Arrays/copyOf content (int (quot (count content) 2)))
                 ^"[Ljava.nio.file.OpenOption;" (make-array OpenOption 0))
    (is (thrown-with-msg? IOException #"truncated" (ls/open-backup client file)))
    (is (thrown-with-msg? IOException #"does not exist" (ls/open-backup client (str file ".absent"))))))
