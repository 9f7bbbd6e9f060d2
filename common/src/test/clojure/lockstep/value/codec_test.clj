(ns lockstep.value.codec-test
  (:require [clojure.test :refer [deftest is testing]]
            [lockstep.function.support :refer [client-codec]])
  (:import (clojure.lang ArityException ExceptionInfo LazySeq MapEntry PersistentQueue)
           (java.time DayOfWeek Duration Instant LocalDate LocalDateTime LocalTime MonthDay OffsetDateTime
                      OffsetTime Period Year YearMonth ZoneId ZoneOffset ZonedDateTime)
           (java.util ArrayDeque ArrayList Arrays Collection Collections Date HashMap HashSet LinkedList
                      Locale Map Optional Random TreeMap TreeSet UUID)
           (java.util.regex Pattern PatternSyntaxException)
           (lockstep.function LinkedBundle TestServer)
           (lockstep.protocol Limits)
           (lockstep.value TestHandles UnencodableValueException ValueCodec ValueLimitException ValueWriter)
           (lockstep.wire MalformedDataException)))

(set! *warn-on-reflection* true)

(defrecord Pair [left right])

(def ^ValueCodec server-codec
  (.getValueCodec (LinkedBundle/createEmpty TestServer/INSTANCE TestHandles/INSTANCE)))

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
    (seq? value) [:seq (list? value) (describe-value (meta value)) (mapv describe-value value)]
    (map-entry? value) [:entry (mapv describe-value value)]
    (coll? value) [(class value) (describe-value (meta value)) (mapv describe-value value)]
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
  (is (= [nil "aB"] (map #(re-matches (round-trip #"a(?i)b") %) ["AB" "aB"]))))

(deftest java-collections-round-trip
  (doseq [^Object value [(ArrayList. [1 nil]) (LinkedList. [1]) (HashMap. {"a" [1] "b" 2}) (HashSet. [3 1])
                         (TreeMap. {2 1 1 2}) (doto (TreeSet. (Collections/reverseOrder)) (.addAll [1 2]))]]
    (let [decoded (round-trip value)]
      (is (instance? (class value) decoded))
      (is (= (seq value) (seq decoded)))))
  (is (= [1 2] (seq (round-trip (ArrayDeque. ^Collection (list 1 2))))))
  (is (= (Map/of "a" 1) (round-trip (Map/of "a" 1)))))

(defn- describe-exception [^Throwable exception]
  (when exception
    [(class exception) (ex-message exception) (ex-data exception) (describe-exception (ex-cause exception))]))

(deftest exceptions-keep-class-message-data-and-cause
  (doseq [exception [(ex-info "outer" {:a [1]} (ArithmeticException. "inner")) (NullPointerException.)
                     (AssertionError. "failed") (ArityException. 2 "user$f") (java.io.IOException. "io")
                     (doto (ClassCastException. "cast") (.initCause (Error. "root")))]]
    (is (= (describe-exception exception) (describe-exception (round-trip exception)))))
  (testing "a class without a message constructor decodes as its superclass and re-encodes unchanged"
    (let [exception (PatternSyntaxException. "bad" "(" 0)
          decoded (round-trip exception)]
      (is (= [IllegalArgumentException (ex-message exception)] (take 2 (describe-exception decoded))))
      (is (Arrays/equals (encode-value exception) (encode-value decoded))))))

(deftest exception-reports-always-encode
  (let [report #(.decode client-codec (.encodeException client-codec %))]
    (is (= {:n 1 :f "#object[clojure.core$inc]"} (ex-data (report (ex-info "m" {:n 1 :f inc})))))
    (is (= [ExceptionInfo "m" {} nil] (describe-exception (report (ex-info "m" {:all (range)})))))))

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
                 (repeat 8193 #"a") (repeat 8193 (Error.))]]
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
                               (unchecked-byte (.nextInt random (int (choose-element random [34 256]))))))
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
