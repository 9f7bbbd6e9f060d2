(ns lockstep.core
  "Atoms and refs that live on a Lockstep cluster.

  `atom` and `ref` return handles, which work with `deref`, `swap!`, `alter`, `add-watch` and the
  other functions of `clojure.core`. Update functions, validators and the body of `dosync` run on a
  server, so they must be pure.

  An operation resends itself across failovers and takes effect at most once. Lockstep's own errors
  are `ex-info` with a `:type`. After any of them but `:lockstep/outcome-unknown`, nothing changed.

  docs/clojure.md and docs/function-shipping.md are the guides. The following are the rare cases.

  Interrupts
  - An interrupted operation completes as usual if it is answered within 5 s. Otherwise a write throws
    `:lockstep/outcome-unknown`, and a read `:lockstep/unavailable`. An operation that starts in an
    interrupted thread runs as usual. The thread always stays interrupted.

  Atoms and refs
  - `compare-and-set!` matches `(int 3)` with `3`, and an exact copy of a value that holds an array, a
    pattern or NaN.
  - Each of the two values that `swap-vals!` returns can have 4 MiB.
  - An infinite lazy sequence in a value throws `:lockstep/limit-exceeded`. One that throws aborts the
    operation.
  - In a transaction, an atom's validator runs at each operation, and its watches get one event. It
    runs again at the commit if the value was modified in place. A failed operation undoes such changes,
    until the transaction has written 1 MiB to that atom.
  - `type` and printing ignore the `:type` metadata of a handle.

  Watches
  - A watch gets the commits between the return of `add-watch` and the call of `remove-watch`, which
    waits for their events. If the shard is unavailable for the client's timeout, the watch ends
    without them, and the uncaught exception handler gets `:lockstep/unavailable`.
  - `:lockstep/watch-skipped` is also reported if a watch cannot tell whether it missed a commit.

  Validators and stored comparators
  - A validator keeps the Var values, dynamic bindings, specs, log levels, time zone and locale from
    when it was set. Its taps and log entries go to the client that writes.
  - A validator from release 0.3 or earlier uses the time zone and locale of the server. A search with
    such a comparator is refused if its keys are not in order with the defaults of the searching process.
  - A Java record or enum whose class was not stored with them runs the writer's methods, on copies.
    A method of such a Clojure record is refused, until they are stored again with its class loaded.
  - One that a shipped function creates must be a `fn`, or come from `comp`, `comparator`,
    `complement`, `constantly`, `every-pred`, `fnil`, `juxt`, `memoize`, `partial` or `some-fn`.
  - A client runs the comparator of a sorted collection that it reads in a sandbox of its own.

  What a shipped function captures
  - A redefined Var of `clojure.core` travels by value. The bindings include `*math-context*` and the
    print settings. A `bound-fn` travels without those that identify its handler or local transaction.
  - An object that a call reaches several times is one object on the server. Strings, numbers and
    immutable collections are copied by value instead, unless they are records or identify a delivery.
  - A captured immutable collection of 64 or more elements, without functions or mutable objects,
    moves into the bundle once 64 calls of one function have sent that very object, and 1 MiB in all.
    A process does this for at most 64 collections and 4 MiB at a time.
  - The application's methods of `print-method` and `print-dup` run if the code names `str`, `format`,
    `join` or a printing function. Otherwise printing such a value is refused. So is a method that is
    impure, that is for a `deftype`, or that a value other than a record only inherits.
  - Using an `extend-type` of `CollReduce`, `IKVReduce`, `InternalReduce` or `Inst` is refused. Inline
    implementations work.
  - A `DateTimeFormatter` with resolver fields is refused. Inside a function, only `padNext` is
    unavailable for building one.

  Specs
  - A registry of up to 512 specs travels whole, with the `check-asserts` setting. Of a larger one, a
    bundle has the namespaces whose keywords its code and its specs name, and the server requests any
    other when a run needs it. A stored validator cannot, and refuses the write with the spec's name.
  - A spec that cannot be shipped fails only the calls that use it. Listing the registry is refused.

  Taps and log entries
  - A run that is repeated emits nothing. After an unknown outcome, `resolve-outcome` emits them.
  - Entries go to the caller's `*logger-factory*`. A level that it disables evaluates no arguments.
  - A warning is logged about outputs beyond 1,024. Beyond 512 KiB in all, or without an encoding, a
    value becomes a short string. Neither fails the call.

  Calls that are repeated with a missing class
  - The class of a stored Clojure record is needed for a method of an interface such as `Comparable`,
    an overridden `toString`, or a conversion to a primitive field. Decoding needs that of a Java
    record, an enum constant, an application's array or exception, or a record of format 1. A dynamic
    binding that only a stored comparator reads is requested in the same way.
  - The repeated call has the captured values, bindings and Var roots of the first. An asynchronous
    call is refused if a static field or a mutable object in a Var has changed since it returned.
  - A client's asynchronous calls on one atom keep their order when one of them is repeated."
  (:refer-clojure :exclude [atom dosync ref])
  (:require [clojure.string :as string]
            [lockstep.core.arguments :refer [check-argument check-client-and-name convert-ttl]]
            [lockstep.core.prediction :as prediction]
            [lockstep.core.printing])
  (:import (java.time Duration)
           (java.util.concurrent CompletableFuture CompletionException ExecutionException)
           (lockstep.client ClientOptions FailFast ClientTransactions LockstepClient Snapshot)
           (lockstep.client.runtime OutcomeUnknownException)
           (lockstep.client.channel RemoteChannel)
           (lockstep.handle AtomHandle ChannelHandle LockstepException Procedure ReferenceHandle Store
                            Transactions)))

(set! *warn-on-reflection* true)

(ClientTransactions/install)

;; Shipped functions may call everything below except `connect`, `scan`, `set-validators!`, those of
;; snapshots, `resolve-outcome` and the asynchronous forms, so the others refer only to classes of
;; lockstep.handle.

(defn- check-option-keys [options allowed-keys]
  (when-let [unknown-keys (when (seq options) (seq (remove (set allowed-keys) (keys options))))]
    (throw (IllegalArgumentException.
            (str "unknown options " (vec unknown-keys) "; the options are " allowed-keys)))))

(def ^:private fail-fast-modes
  {:never FailFast/NEVER :handlers FailFast/HANDLERS :always FailFast/ALWAYS})

(defn- path? [value]
  (or (string? value) (instance? java.io.File value) (instance? java.nio.file.Path value)))

(defn- convert-path ^java.nio.file.Path [path]
  (.toPath (java.io.File. (str path))))

(defn connect
  "Returns a thread-safe, `Closeable` client. `servers` is a string of HOST:PORT addresses separated
  by commas, or a collection of addresses; one live server is enough. Throws `:lockstep/unavailable`
  if none answers within the timeout.

  Options:
    :timeout-ms  how long connecting, and each operation but a put or a take, waits for the
                 cluster (default 30000)
    :tls         the path of a client credential from `lockstep certificates`, for mutual TLS
    :fail-fast   which operations do not wait for a shard without a majority: those of `consume`
                 handlers (:handlers, the default), :always or :never
    :name        what `lockstep.async/peek-values` and `lockstep inspect` show as the holder of
                 this client's values, of 1 to 128 characters"
  ^LockstepClient [servers & {:keys [timeout-ms tls fail-fast name] :as options}]
  (check-option-keys options [:timeout-ms :tls :fail-fast :name])
  (check-argument (or (nil? name) (string? name)) "a string for :name" name)
  (check-argument (or (nil? fail-fast) (fail-fast-modes fail-fast))
                  ":handlers, :always or :never for :fail-fast" fail-fast)
  (check-argument (or (string? servers) (instance? java.util.Collection servers))
                  "a string or a collection of HOST:PORT addresses" servers)
  (check-argument (or (nil? timeout-ms) (pos-int? timeout-ms))
                  "a positive integer for :timeout-ms" timeout-ms)
  (check-argument (or (nil? tls) (path? tls)) "the path of a credential file for :tls" tls)
  (LockstepClient/connect
   (if (string? servers) servers (string/join "," servers))
   (cond-> ClientOptions/DEFAULTS
     timeout-ms (.withTimeout (Duration/ofMillis timeout-ms))
     fail-fast (.withFailFast (fail-fast-modes fail-fast))
     name (.withName name)
     tls (.withTls (convert-path tls)))))

(defn- check-handle [handle]
  (check-argument (instance? ReferenceHandle handle) "a Lockstep atom or ref" handle))

(defn- execute [^ReferenceHandle handle procedure arguments]
  (check-handle handle)
  (.execute (.getStore handle) procedure handle (object-array arguments)))

(defn- execute-async ^CompletableFuture [^ReferenceHandle handle procedure arguments]
  (check-handle handle)
  (.executeAsync (.getStore handle) procedure handle (object-array arguments)))

(defn- get-create-arguments [initial-value options]
  (check-option-keys options [:validator :meta :ttl-ms :min-history :max-history])
  [initial-value (:validator options) (:meta options) (some-> (:ttl-ms options) convert-ttl .toMillis)])

(defn- get-open-arguments
  "The arguments of a creation that returns its handle, also through `resolve-outcome`."
  [initial-value options]
  (conj (get-create-arguments initial-value options) true))

(defn create!
  "Creates the atom or ref of `handle` unless it exists, and returns whether it was absent. Takes
  the options of `atom`."
  [handle initial-value & {:as options}]
  (execute handle Procedure/CREATE (get-create-arguments initial-value options)))

(defn atom
  "Returns a handle to the atom `name`. Handles are equal by cluster and name,
  and can be stored in other objects or put on channels.

  With `initial-value`, creates the atom unless it exists; one that exists keeps its value,
  validator, metadata and TTL. If it has no validator, it gets `:validator`, which its value must
  satisfy. Without `initial-value`, performs no I/O.

  Options:
    :validator  a pure predicate that every value must satisfy, for all clients
    :meta       a metadata map
    :ttl-ms     the time after which the atom is deleted; see `set-ttl!`"
  ([client name]
   (check-client-and-name client name)
   (.atom ^Store client name))
  ([client name initial-value & {:as options}]
   (doto (atom client name)
     (execute Procedure/CREATE (get-open-arguments initial-value options)))))

(defn ref
  "Returns a handle to the ref `name`, which only `lockstep.core/dosync` can write. The arguments
  are those of `atom`."
  ([client name]
   (check-client-and-name client name)
   (.ref ^Store client name))
  ([client name initial-value & {:as options}]
   (doto (ref client name)
     (execute Procedure/CREATE (get-open-arguments initial-value options)))))

(defn delete!
  "Removes an atom, a ref or a channel, and returns nil. Its watches end, and later operations on it
  throw `:lockstep/not-found` until it is created again. A transaction cannot delete a channel."
  [handle]
  (if (instance? ChannelHandle handle)
    (.delete ^ChannelHandle handle)
    (execute handle Procedure/DELETE nil)))

(defn set-ttl!
  "Makes the cluster delete an atom, a ref or a channel once `ttl-ms` milliseconds have passed, and
  returns nil. That replaces any earlier TTL, and nil removes it. Writes do not extend a TTL. A
  transaction cannot set that of a channel."
  [handle ttl-ms]
  (if (instance? ChannelHandle handle)
    (.setTtl ^ChannelHandle handle (convert-ttl ttl-ms))
    (do (check-handle handle)
        (.setTtl ^ReferenceHandle handle (convert-ttl ttl-ms)))))

(defn- check-client-and-prefix [client prefix]
  (check-argument (instance? LockstepClient client) "a client from ls/connect" client)
  (check-argument (string? prefix) "a string as the prefix" prefix))

(defn- check-snapshot-and-handle [snapshot handle]
  (check-argument (instance? Snapshot snapshot) "a snapshot from ls/snapshot or ls/open-backup" snapshot)
  (check-handle handle))

(defn scan
  "Returns a reducible, seqable collection of `[handle value]` for the atoms and refs whose names
  start with `prefix`, in no particular order. Each use reads the cluster again, in bounded memory
  and across failovers. Not available inside `dosync`.

  An object that exists throughout a use appears exactly once, and any other at most once. Each value
  was current at some time during the use. For the values of one instant, pass a result of `snapshot`
  or `open-backup` as `source`, instead of a client.

  If this process cannot decode a value, only reading that element of its entry throws. The client
  holds five pages, each of up to 256 KiB plus one value, and its timeout applies to each page."
  [source prefix]
  (check-argument (or (instance? LockstepClient source) (instance? Snapshot source))
                  "a client from ls/connect or a snapshot" source)
  (check-argument (string? prefix) "a string as the prefix" prefix)
  (eduction (map #(if (vector? %) % [(key %) (val %)]))
            (if (instance? Snapshot source)
              (.scan ^Snapshot source prefix)
              (.scan ^LockstepClient source prefix))))

(defn snapshot
  "Returns all atoms and refs at one instant during this call, for `scan` and `get-value`. It has every
  write that was acknowledged before the call, and no part of a transaction without the rest. It needs
  every shard, and locks no key. The result is thread-safe and `Closeable`.

  The servers keep the values that are overwritten while it is open. Once it is closed, expired or
  dropped by a server, a read throws `:lockstep/snapshot-lost`. It survives a failover, unless the
  new leader has restarted or joined since. That of a process that dies stays until it expires.

  `get-value` needs only the shard of its object, and `scan` needs all. Permissions apply to both.

  Opening pauses all shards for one round trip between servers. If a server fails just then, the
  others resume after 50 to 100 ms, or on a slow network after the failure timeout. The instants of
  snapshots are at least 100 ms and ten pauses apart, and snapshots of 256 instants can be open.

  At that limit, or that of memory, a new snapshot displaces those of another principal that holds at
  least twice as much as the caller's would. Without TLS, all clients are one principal.

  Options:
    :ttl-ms  the time after which it expires (default 300000, at most 3600000)"
  ^Snapshot [client & {:keys [ttl-ms] :as options}]
  (check-argument (instance? LockstepClient client) "a client from ls/connect" client)
  (check-option-keys options [:ttl-ms])
  (.snapshot ^LockstepClient client (or (convert-ttl ttl-ms) Snapshot/DEFAULT_TTL)))

(defn open-backup
  "As `snapshot`, for the atoms and refs in a file from `lockstep backup`. The handles are the live ones
  of `client`. It does not expire, and contacts no server. It needs the library
  lockstep/lockstep-server, unless the class path is from `lockstep classpath`.

  It loads one shard at a time, and keeps the objects in a temporary file until it is closed. A damaged
  file throws an `IOException`."
  ^Snapshot [client path]
  (check-argument (instance? LockstepClient client) "a client from ls/connect" client)
  (check-argument (path? path) "the path of a backup file" path)
  (.openBackup ^LockstepClient client (convert-path path)))

(defn get-value
  "Returns the value that the atom or ref `handle` has in `snapshot`. If it did not exist, returns
  `not-found`, or without that throws `:lockstep/not-found`."
  ([snapshot handle]
   (check-snapshot-and-handle snapshot handle)
   (.getValue ^Snapshot snapshot handle))
  ([snapshot handle not-found]
   (check-snapshot-and-handle snapshot handle)
   (.getValueOrDefault ^Snapshot snapshot handle not-found)))

(defn set-validators!
  "Calls `set-validator!` with `validator` on each object that a `scan` of `prefix` finds. An object
  whose value `validator` refuses keeps its own. Returns a map of `:replaced-count`,
  `:rejected-count` and `:rejections`, which has the exceptions of the first 100 rejected handles.

  If some validators may have been replaced before an error, this throws `:lockstep/outcome-unknown`
  with that error as the cause, and `resolve-outcome` throws it again. Repeating the call is safe."
  [^LockstepClient client prefix validator]
  (check-client-and-prefix client prefix)
  (check-argument (or (nil? validator) (ifn? validator)) "a function or nil as the validator" validator)
  (let [result (.setValidators client prefix validator)]
    {:replaced-count (.replacedCount result)
     :rejected-count (.rejectedCount result)
     :rejections (into {} (.rejections result))}))

(defmacro dosync
  "Runs `body` on a server as one strictly serializable transaction, and returns its result.

  `alter`, `commute`, `ref-set` and `ensure` work as in Clojure, also in the functions that `body`
  calls. Operations on Lockstep atoms, creating and deleting objects, `lockstep.async/ack!` and
  `lockstep.async/put!` are part of the transaction too. A nested `dosync` joins it. If `body` or a
  validator throws, nothing changes.

  The client predicts the objects that `body` uses, which affects only latency:
  - A handle that a helper function selects or builds costs a second run. It also costs a round
    between shards until a few calls of that code have needed it.
  - A captured handle that is often unused, as in a rare branch, costs a round when it is used.
  - A loop over n handles of a large collection costs one or two rounds, or O(log n) if the last run
    of that code used fewer."
  [& body]
  (prediction/expand-transaction `Transactions/run &env body))

(defmacro dosync-async
  "As `dosync`, but returns a `CompletableFuture` of the result."
  [& body]
  (prediction/expand-transaction `ClientTransactions/runAsync &env body))

(defn- check-atom [handle]
  (check-argument (instance? AtomHandle handle) "a Lockstep atom" handle))

(defn swap-async!
  "As `swap!`, but returns a `CompletableFuture` of the new value. The calls of one thread on one
  atom take effect in order, unless they fail. As in all asynchronous forms, a bad argument or a
  function that cannot be shipped throws at once."
  ^CompletableFuture [handle f & arguments]
  (check-atom handle)
  (execute-async handle Procedure/SWAP (cons f arguments)))

(defn swap-void!
  "As `swap!`, but returns nil, so the server neither retains nor sends the new value."
  [handle f & arguments]
  (check-atom handle)
  (execute handle Procedure/SWAP_VOID (cons f arguments)))

(defn swap-void-async!
  "As `swap-async!`, but returns a `CompletableFuture` of nil; see `swap-void!`."
  ^CompletableFuture [handle f & arguments]
  (check-atom handle)
  (execute-async handle Procedure/SWAP_VOID (cons f arguments)))

(defn reset-async!
  "As `reset!`, but returns a `CompletableFuture` of `new-value`."
  ^CompletableFuture [handle new-value]
  (check-atom handle)
  (execute-async handle Procedure/RESET [new-value]))

(defn deref-async
  "As `deref`, but returns a `CompletableFuture` of the value."
  ^CompletableFuture [^ReferenceHandle handle]
  (check-handle handle)
  (.getValueAsync handle))

(defn- create-async [handle initial-value options]
  (execute-async handle Procedure/CREATE (get-open-arguments initial-value options)))

(defn atom-async
  "As `atom`, but returns a `CompletableFuture` of the handle."
  (^CompletableFuture [client name]
   (CompletableFuture/completedFuture (atom client name)))
  (^CompletableFuture [client name initial-value & {:as options}]
   (create-async (atom client name) initial-value options)))

(defn ref-async
  "As `ref`, but returns a `CompletableFuture` of the handle."
  (^CompletableFuture [client name]
   (CompletableFuture/completedFuture (ref client name)))
  (^CompletableFuture [client name initial-value & {:as options}]
   (create-async (ref client name) initial-value options)))

(defn delete-async!
  "As `delete!`, but returns a `CompletableFuture` of nil."
  ^CompletableFuture [handle]
  (if (instance? RemoteChannel handle)
    (.deleteAsync ^RemoteChannel handle)
    (execute-async handle Procedure/DELETE nil)))

(defn add-watch-async!
  "As `add-watch`, but returns a `CompletableFuture` of nil, so that many watches share a round trip.
  The watch gets each commit that starts after the future has completed. Replacing a watch blocks."
  ^CompletableFuture [^ReferenceHandle handle key f]
  (check-argument (instance? ReferenceHandle handle) "a Lockstep atom or ref" handle)
  (check-argument (ifn? f) "a function" f)
  (.addWatchAsync (.getStore handle) handle key f))

(defn resolve-outcome
  "Finds out what became of an operation that threw `:lockstep/outcome-unknown`, or another error of
  Lockstep. `exception` is that error, or one that it caused, such as the `ExecutionException` of a
  future.

  Returns the operation's result, or `:lockstep/not-applied`, after which it never will be applied.
  Throws what the operation's function threw, or `:lockstep/outcome-unknown` again if the shard
  stays unreachable for the client's timeout, or the session has expired."
  [exception]
  (let [causes (take-while some? (iterate ex-cause exception))
        find-cause (fn [type] (first (filter #(instance? type %) causes)))
        outcome (some-> ^OutcomeUnknownException (find-cause OutcomeUnknownException)
                        .resolveOutcome)]
    (cond
      outcome (if (.isApplied outcome) (.result outcome) :lockstep/not-applied)
      (find-cause LockstepException) :lockstep/not-applied
      (and (or (instance? ExecutionException exception) (instance? CompletionException exception))
           (ex-cause exception)) (throw (ex-cause exception))
      :else (check-argument false "an exception of :type :lockstep/outcome-unknown" exception))))
