(ns lockstep.value.codec-test
  (:require [clojure.test :refer [deftest is testing]]
            [lockstep.function.support :refer [client-codec encode-call]])
  (:import (clojure.lang ArityException LazySeq MapEntry PersistentHashMap PersistentQueue)
           (java.time DayOfWeek Duration Instant LocalDate LocalDateTime LocalTime MonthDay OffsetDateTime
                      OffsetTime Period Year YearMonth ZoneId ZoneOffset ZonedDateTime)
           (java.util ArrayDeque ArrayList Arrays Base64 Collection Collections Date HashMap HashSet LinkedList
                      Locale Map Optional Properties Random Stack TreeMap TreeSet UUID)
           (java.util.function UnaryOperator)
           (java.util.regex Pattern PatternSyntaxException)
           (lockstep.function TestServer)
           (lockstep.protocol Limits)
           (lockstep.value CodeResolver MissingClassError TestHandles UnencodableValueException ValueCodec
                           ValueLimitException ValueWriter)
           (lockstep.wire MalformedDataException)))

(set! *warn-on-reflection* true)

(defrecord Pair [left right])
(defrecord Bin [^long total ^boolean open])
(defrecord Stop [minute]
  Comparable
  (compareTo [_ other] (compare minute (:minute other))))

(def ^ValueCodec server-codec
  "Has no application class, and does not ask for one."
  (ValueCodec. TestHandles/INSTANCE (reify CodeResolver (findClass [_ _] nil))))

(defn- encode-value ^bytes [value] (.encode client-codec value))
(defn- round-trip [value] (.decode client-codec (encode-value value)))

(defn- describe-value
  "Returns data that differs if the type, order, metadata or content of `value` does."
  [value]
  (cond
    (nil? value) nil
    (float? value) [(class value) (Double/doubleToRawLongBits value)]
    (instance? Pattern value) [(str value) (.flags ^Pattern value)]
    (.isArray (class value)) [(class value) (mapv describe-value value)]
    (seq? value) [:seq (list? value) (describe-value (meta value)) (mapv describe-value value)
                  (for [tail (rest (take-while seq (iterate rest value)))]
                    [(list? tail) (keys (meta tail))])]
    (map-entry? value) [:entry (mapv describe-value value)]
    (coll? value) [(if (instance? PersistentHashMap value) PersistentHashMap (class value))
                   (describe-value (meta value)) (mapv describe-value value)]
    :else [(class value) (describe-value (meta value)) value (str value)]))

(def scalars
  [nil true false 0 63 64 -1 Long/MIN_VALUE Long/MAX_VALUE (int -7) (short 300) (byte -128)
   0.5 -0.0 ##Inf (float 1.5) 1N (bigint 1e30) (biginteger -5) 1.50M 1e-400M -2/3 \a \uffff
   "" "plain" "café" "日本語 😀" (str (char 0xD800) "x") (apply str (repeat 64 "x"))
   :a :ns/name (keyword "") (keyword nil "a/b") (keyword "a/b" "c") (keyword "/") :größe
   :a-keyword-of-more-than-sixteen-bytes :a-keyword-of-more-THAN-sixteen-bytes
   (keyword (apply str (repeat 63 "k"))) (keyword (apply str (repeat 64 "k")))
   'sym 'ns/sym (symbol nil "a/b") (with-meta 'tagged {:a 1})
   (UUID. 1 -2) (Date. -1000) (doto (java.sql.Timestamp. -5500) (.setNanos 123456789))
   Instant/MIN (Instant/ofEpochSecond 1 2) (Duration/ofMillis -1500) LocalDate/MAX LocalTime/NOON
   LocalDateTime/MIN (Year/of 5) (YearMonth/of 12345 6) (MonthDay/of 2 29) (Period/of 1 -2 3)
   (OffsetTime/parse "10:00+02:00") OffsetDateTime/MAX ZoneOffset/UTC (ZoneId/of "Asia/Tokyo")
   (ZonedDateTime/parse "2021-10-31T02:30+01:00[Europe/Paris]") DayOfWeek/MONDAY Locale/GERMANY
   (java.net.URI. "urn:a:b") java.math.MathContext/DECIMAL32 (Optional/of 1) (Optional/empty)
   (TestHandles/createAtom "driver/7")
   ;; These strings have equal hashes.
   "Aa" "BB" "AaAa" "BBBB" "AaBB"])

(def leaves
  [##NaN #"a+" (Pattern/compile "(" Pattern/LITERAL) (byte-array [1 -1]) (long-array [1 2])
   (char-array "ab") (object-array [:a nil]) (into-array ["s"]) (into-array [(int-array 2)])
   (into-array [:a]) (into-array [1M]) (into-array [(->Pair 1 2)]) (->Bin 1 true) (sorted-set (->Stop 2) (->Stop 1))
   Thread$State/NEW (set (DayOfWeek/values)) (zipmap (map #(re-pattern (str %)) (range 12)) (range))
   (conj (with-meta '(1) {:k 1}) 2) (cons 1 (with-meta '(2 3) {:k 1})) (with-meta (seq (object-array 2)) {:k 1})
   (vector-of :int 1 2) (range 3) (repeat 2 :x) (seq "ab") (keys {:a 1}) (sorted-map) (sorted-set)])

(defn- choose-element [^Random random elements]
  (nth elements (.nextInt random (count elements))))

(defn- generate-key [^Random random]
  (case (.nextInt random 4)
    0 (choose-element random scalars)
    1 (keyword (str "k" (.nextInt random 100000)))
    2 (bit-shift-right (.nextLong random) (.nextInt random 64))
    3 [(.nextInt random 50)]))

(defn- generate-value [^Random random depth]
  (if (or (zero? depth) (zero? (.nextInt random 4)))
    (if (zero? (.nextInt random 5)) (choose-element random leaves) (generate-key random))
    (let [size (choose-element random (if (= 1 depth) [0 1 3 8 9 33 200] [0 1 2 4]))
          elements (vec (repeatedly size #(generate-value random (dec depth))))
          map-keys (vec (repeatedly size #(generate-key random)))
          entries (map vector map-keys elements)
          numbers (vec (repeatedly size #(.nextInt random 100)))
          collection (case (.nextInt random 15)
                       0 elements
                       1 (apply list elements)
                       2 (map identity elements)
                       3 (into PersistentQueue/EMPTY elements)
                       4 (into {} entries)
                       5 (apply array-map (apply concat entries))
                       6 (reduce dissoc (into (hash-map :k 1) entries) (drop 3 map-keys))
                       7 (set map-keys)
                       8 (into (sorted-map) (map vector numbers elements))
                       9 (into (sorted-set) numbers)
                       10 (into (sorted-map-by >) (map vector numbers elements))
                       11 (into (->Pair (first elements) (second elements)) entries)
                       12 (cons 1 elements)
                       13 (zipmap map-keys elements)
                       14 [(MapEntry/create 1 (first elements))])]
      (if (zero? (.nextInt random 5))
        (with-meta collection {:note (generate-value random (dec depth))})
        collection))))

(deftest examples-round-trip
  (doseq [value (concat scalars leaves)]
    (is (= (describe-value value) (describe-value (round-trip value))))))

(deftest generated-values-keep-type-order-and-metadata
  (let [random (Random. 1)]
    (dotimes [index 1500]
      (let [value (generate-value random 3)
            encoded (encode-value value)]
        (is (= (describe-value value) (describe-value (.decode client-codec encoded))) index)
        (is (Arrays/equals encoded (.encode server-codec (.decode server-codec encoded))) index)))))

(deftest decoded-hash-maps-behave-like-the-originals
  (let [random (Random. 2)]
    (doseq [size [1 9 16 17 32 33 100 1000 20000]]
      (let [generate-keys (fn [n] (vec (repeatedly n #(keyword (str "k" (.nextInt random (int (* 2 size))))))))
            original (into (hash-map :k 0) (map vector (generate-keys size) (range)))
            decoded (round-trip original)
            added (map vector (generate-keys size) (range))
            removed (generate-keys size)]
        (is (= original decoded))
        (is (= decoded original))
        (doseq [change [#(into % added) #(reduce conj % added) #(reduce dissoc % removed)
                        #(persistent! (reduce dissoc! (transient %) removed))]]
          (is (= (seq (change original)) (seq (change decoded)))))
        (is (= (seq original) (seq decoded)))))))

(deftest sequences-keep-their-behavior
  (is (instance? LazySeq (round-trip (map inc []))))
  (is (= [1 2] (round-trip (subvec [0 1 2] 1))))
  (is (thrown? ArithmeticException (encode-value (map / [0])))))

(deftest embedded-regex-flags-stay-local
  (is (= [nil "aB"] (map #(re-matches (round-trip #"a(?i)b") %) ["AB" "aB"])))
  (is (re-matches (round-trip (Pattern/compile "a(?i)b" Pattern/CASE_INSENSITIVE)) "AB"))
  (is (nil? (re-matches (round-trip (Pattern/compile "a(?i)b" Pattern/DOTALL)) "AB"))))

(deftest java-collections-round-trip
  (doseq [^Object value [(ArrayList. [1 nil]) (LinkedList. [1]) (HashMap. {"a" [1] "b" 2}) (HashSet. [3 1])
                         (doto (Stack.) (.push 1)) (doto (Properties.) (.put "a" "b"))
                         (TreeMap. {2 1 1 2}) (doto (TreeSet. (Collections/reverseOrder)) (.addAll [1 2]))]]
    (let [decoded (round-trip value)]
      (is (instance? (class value) decoded))
      (is (= (seq value) (seq decoded)))))
  (is (= [1 2] (seq (round-trip (ArrayDeque. ^Collection (list 1 2))))))
  (is (= (Map/of "a" 1) (round-trip (Map/of "a" 1)))))

(deftest repeated-objects-stay-one-object
  (doseq [value [(int-array 1) (byte-array 1) #"a" (ArrayList.) (Error.)]]
    (let [[_ first-copy second-copy] (round-trip [(object-array 0) value value])]
      (is (identical? first-copy second-copy))))
  (testing "an immutable collection becomes mutable, so each occurrence is a copy"
    (is (not (apply identical? (round-trip (repeat 2 (Collections/emptyList))))))))

(deftest values-that-would-change-are-refused
  (doseq [value [(into-array [(range 3)]) (Locale. "not a language") (Properties. (doto (Properties.) (.put "a" "b")))
                 (Collections/newSetFromMap (java.util.IdentityHashMap.))]]
    (is (thrown? UnencodableValueException (encode-value value)))))

(deftest records-without-their-class-refuse-what-needs-it
  (let [[bin stops] (.decode server-codec (encode-value [(->Bin 1 true) (doto (TreeSet.) (.addAll [(->Stop 2) (->Stop 1)]))]))]
    (is (= (->Bin 2 true) (.decode client-codec (.encode server-codec (assoc bin :total 2)))))
    (is (thrown-with-msg? MissingClassError #"field :total needs the class .*Bin" (assoc bin :total 2.5)))
    (is (= [1 2] (map :minute stops)))
    (is (instance? Comparable (first stops)))
    (is (thrown-with-msg? MissingClassError #"calling compareTo" (apply compare stops)))))

(defn- describe-exception [^Throwable exception]
  (when exception
    [(class exception) (ex-message exception) (ex-data exception) (describe-exception (ex-cause exception))
     (map describe-exception (.getSuppressed exception))]))

(deftest exceptions-keep-class-message-data-cause-and-frames
  (doseq [^Throwable exception [(ex-info "outer" {:a [1]} (ArithmeticException. "inner")) (NullPointerException.)
                                (AssertionError. "failed") (ArityException. 2 "user$f") (java.io.IOException. "io")
                                (doto (ClassCastException. "cast") (.initCause (Error. "root")))
                                (doto (Error.) (.addSuppressed (Exception. "closing")))
                                (PatternSyntaxException. "bad" "(" 0) (java.net.URISyntaxException. "a b" "space" 1)
                                (java.lang.reflect.InvocationTargetException. (Error. "target"))
                                (java.nio.file.NoSuchFileException. "file")]
          :let [^Throwable decoded (round-trip exception)]]
    (is (= (describe-exception exception) (describe-exception decoded)))
    (is (= (seq (.getStackTrace exception)) (seq (.getStackTrace decoded))))
    (is (Arrays/equals (encode-value exception) (encode-value decoded)))))

(deftest an-exception-without-its-class-re-encodes-unchanged
  (let [encoded (encode-value (org.opentest4j.MultipleFailuresError. "heading" []))
        decoded (.decode server-codec encoded)]
    (is (= [AssertionError "heading"] (take 2 (describe-exception decoded))))
    (is (Arrays/equals encoded (.encode server-codec decoded)))))

(deftest exception-reports-always-encode
  (let [report #(.decode client-codec (.encodeException client-codec % (UnaryOperator/identity) true))
        cyclic (Exception. "first")]
    (is (= {:n 1 :f "#object[clojure.core$inc]"} (ex-data (report (ex-info "m" {:n 1 :f inc})))))
    (is (= {:n 1 :all "#omitted[clojure.lang.Iterate: it is too large or infinite]"}
           (ex-data (report (ex-info "m" {:n 1 :all (range)})))))
    (is (= {:n 1 :lockstep/omitted-entry-count 500}
           (ex-data (report (ex-info "m" (into {:n 1} (map #(vector % (.repeat "x" 10000))) (range 500)))))))
    (is (= 4096 (count (ex-message (report (ex-info (.repeat "x" 5000000) {}))))))
    (.initCause cyclic (Exception. "second" cyclic))
    (is (= ["first" "second"] (map ex-message (take 2 (iterate ex-cause (report cyclic))))))))

(deftest format-version-1-decodes
  (let [decode-text (fn [^ValueCodec codec text] (.decode codec (.decode (Base64/getDecoder) ^String text)))
        bin "G5psb2Nrc3RlcC52YWx1ZS5zYW1wbGVzLkJpbgEBRXRvdGFsygA="]
    (is (= "#lockstep.value.samples.Bin{:total 10}" (pr-str (decode-text client-codec bin))))
    (testing "a server asks for the class of a record that does not describe it"
      (is (thrown? MissingClassError (decode-text (.getValueCodec (TestServer/linkCall (encode-call inc))) bin))))
    (is (= [1 2] (map :minute (decode-text client-codec (str "EgIAG5tsb2Nrc3RlcC52YWx1ZS5zYW1wbGVzLlN0b3ABAUZtaW51dGXBABubbG9ja3N0ZXAudmFsdWUu"
                                                             "c2FtcGxlcy5TdG9wAQFGbWludXRlwgA=")))))
    (is (= (describe-exception (ex-info "m" {:a 1} (ArityException. 2 "f")))
           (describe-exception
            (decode-text client-codec
                         (str "HASaY2xvanVyZS5sYW5nLkV4Y2VwdGlvbkluZm+aamF2YS5sYW5nLlJ1bnRpbWVFeGNlcHRpb26TamF2YS5sYW5nLkV4Y2VwdGlvbpNq"
                              "YXZhLmxhbmcuVGhyb3dhYmxlgW0OAUFhwRwFm2Nsb2p1cmUubGFuZy5Bcml0eUV4Y2VwdGlvbqJqYXZhLmxhbmcuSWxsZWdhbEFyZ3Vt"
                              "ZW50RXhjZXB0aW9ummphdmEubGFuZy5SdW50aW1lRXhjZXB0aW9uk2phdmEubGFuZy5FeGNlcHRpb26TamF2YS5sYW5nLlRocm93YWJs"
                              "ZaVXcm9uZyBudW1iZXIgb2YgYXJncyAoMikgcGFzc2VkIHRvOiBmEwIKAASBZgA=")))))
    (is (= [{:k 1} [0 1]] ((juxt meta vec) (decode-text client-codec "DQ4BQWvBGMDBGg=="))))))

(defn- nest-vectors [depth] (nth (iterate vector 1) depth))

(deftest limits-are-exact
  (let [largest-length (- Limits/MAX_VALUE_BYTES 5)]
    (is (= Limits/MAX_VALUE_BYTES (alength (encode-value (byte-array largest-length)))))
    (is (thrown? ValueLimitException (encode-value (byte-array (inc largest-length))))))
  (is (vector? (round-trip (nest-vectors ValueWriter/MAX_DEPTH))))
  (is (thrown? ValueLimitException (encode-value (nest-vectors (inc ValueWriter/MAX_DEPTH)))))
  (is (thrown? ValueLimitException (encode-value (repeatedly (constantly "an endless sequence")))))
  (is (thrown? ValueLimitException (encode-value (nth (iterate #(vector % %) "shared") 60)))))

(deftest expensive-values-are-refused
  (doseq [value [(cons 1 (repeat 1)) (cycle [1]) (.shiftLeft BigInteger/ONE 524288)
                 (bigdec (.shiftLeft BigInteger/ONE 131072)) (re-pattern (apply str (repeat 16385 "a|")))
                 (repeatedly 8193 #(re-pattern "a"))
                 (repeatedly 8193 #(doto (Error.) (.setStackTrace (make-array StackTraceElement 0))))]]
    (is (thrown? ValueLimitException (encode-value value)))))

(deftest unsupported-values-report-their-path
  (is (thrown-with-msg? UnencodableValueException #"^key :a -> key :b -> .*functions and Vars cannot be stored"
                        (encode-value {:a [{:b inc}]})))
  (is (thrown-with-msg? UnencodableValueException #"^metadata -> key :m -> .*local atom"
                        (encode-value (with-meta [] {:m (atom 1)})))))

(defn- decode-untrusted [codec encoded]
  (try (.decode ^ValueCodec codec encoded)
       :decoded
       (catch MalformedDataException _ :refused)))

(deftest repeated-tags-fail-cleanly
  (doseq [tag (range 256)
          pattern [[tag] [tag 1] [tag 0xFF 0xFF 0x03]]]
    (is (= :refused (decode-untrusted server-codec (byte-array 20000 (map unchecked-byte (cycle pattern)))))
        pattern)))

(deftest mutated-input-fails-cleanly
  (let [random (Random. 3)
        samples (concat (map encode-value [(ex-info "m" {:a 1} (Error. "e")) (TreeMap. {1 2}) (HashSet. [1])])
                        (map encode-value (concat scalars leaves))
                        (filter #(< (count %) 400) (repeatedly 1000 #(encode-value (generate-value random 2)))))
        outcomes (for [^bytes sample samples
                       _ (range 100)
                       :let [mutated (Arrays/copyOf sample (int (max 1 (+ (alength sample) (choose-element random [0 0 0 -1 3])))))]]
                   (do (dotimes [_ (inc (.nextInt random 3))]
                         (aset mutated (.nextInt random (alength mutated))
                               (unchecked-byte (.nextInt random (int (choose-element random [39 256]))))))
                       (decode-untrusted (choose-element random [server-codec client-codec]) mutated)))]
    (is (= #{:decoded :refused} (set outcomes)))))

(deftest decoded-sorted-collections-are-valid-trees
  ;; Removal from a tree with wrong colors throws "Invariant violation".
  (let [random (Random. 1)]
    (doseq [size (range 70)
            [original insert remove-key] [[(into (sorted-map) (zipmap (range size) (range))) #(assoc %1 %2 0) dissoc]
                                          [(into (sorted-set-by >) (range size)) conj disj]]
            :let [keys (doto (ArrayList. ^Collection (range (+ size 5))) (Collections/shuffle random))
                  list-versions #(map seq (concat (reductions remove-key % keys) (reductions insert % keys)))]]
      (is (= (list-versions original) (list-versions (round-trip original)))))))

(defn- change-value
  "Returns `value` with one random change, at any depth."
  [^Random random value]
  (let [element (when (and (coll? value) (seq value)) (choose-element random (seq value)))
        removes? (and (coll? value) (seq value) (zero? (.nextInt random 4)))
        adds? (or (nil? element) (zero? (.nextInt random 3)))]
    (cond
      (map? value) (cond
                     removes? (dissoc value (key element))
                     adds? (assoc value (generate-key random) (.nextLong random))
                     :else (update value (key element) #(change-value random %)))
      (set? value) (if removes? (disj value element) (conj value (generate-key random)))
      (vector? value) (cond
                        removes? (pop value)
                        adds? (conj value (.nextLong random))
                        :else (update value (.nextInt random (count value)) #(change-value random %)))
      :else (.nextLong random))))

(deftest encoding-a-change-gives-the-same-bytes
  (dotimes [seed 20]
    (let [random (Random. seed)
          size (nth [10 33 64 1056 2000] (mod seed 5))
          create-keys (fn [] (concat [nil "Aa" "BB"] (repeatedly size #(.nextLong random))))
          initial (with-meta {:ids (set (create-keys))
                              :rows (mapv (fn [id] {:id id :path (vec (range (mod id 70)))}) (range size))
                              :index (zipmap (create-keys) (map #(set (range (mod % 50))) (range)))
                              :sorted (into (sorted-map) (for [id (range 40)] [id (vec (range 90))]))}
                    {:notes (vec (range 100))})
          decoded (.decodeAndClassify server-codec (.encode server-codec initial))]
      (loop [previous decoded
             step 0]
        (when (< step 60)
          (let [changed (update (.value previous) (choose-element random [:ids :rows :index])
                                #(change-value random %))
                ;; Some versions have parts that are mutable, or that refer to each other.
                value (if (= 9 (mod step 10))
                        (assoc changed :extra (vec (repeat 70 (choose-element random (take 9 leaves)))))
                        (-> changed (dissoc :extra) (assoc :copy (:ids changed))))
                coded (.encodeChange server-codec value previous)]
            (is (true? (Arrays/equals (.encode server-codec value) (.bytes coded)))
                (str "seed " seed ", step " step))
            (recur coded (inc step))))))))

(deftest encoding-a-change-copies-the-unchanged-parts
  (doseq [[initial change] [[(set (range 40000)) #(-> % (disj 7) (conj -1))]
                            [(zipmap (range 40000) (range)) #(assoc % 7 -1)]
                            [(vec (range 40000)) #(assoc % 7 -1)]]]
    (let [previous (.encodeChange server-codec {:data initial} (.encodeAndClassify server-codec nil))
          marker (byte -1)
          _ (Arrays/fill (.bytes previous) marker)
          encoded (.bytes (.encodeChange server-codec {:data (change initial)} previous))]
      (is (< (count (remove #(== marker %) encoded)) 2000)))))

(deftest value-that-would-not-decode-is-refused
  (let [relativize #(.relativize (java.net.URI. "/scans/") (java.net.URI. (str "/scans/" %)))]
    (doseq [value [(relativize "2026-01-01T10:00") (relativize "scan:1")
                   (clojure.lang.Ratio. (biginteger 1) (biginteger -2))]]
      (is (thrown? UnencodableValueException (encode-value value))))
    (is (= (relativize "day/10:00") (.decode client-codec (encode-value (relativize "day/10:00")))))))

(deftest stored-relative-uri-with-a-colon-is-readable
  (let [bytes (byte-array (replace {(byte \_) (byte \:)} (vec (encode-value (java.net.URI. "10_00")))))]
    (is (= (java.net.URI. "./10:00") (.decode client-codec bytes)))))
