# A binding of another cluster's client was refused

Found by a model that wrote none of the code, testing clients. With the root of a dynamic `*client*` in one cluster,
`(binding [*client* west] (ls/dosync (alter (ls/ref *client* "stock") inc)))` threw `function-rejected`. It works in 0.2.0.

**Cause.** The fix of k512 checks every client in the bundle, which includes the roots of bound Vars.

**Fix.** The check omits the clients that only the root of a bound Var holds. They still count if other data [refers to an object](k590-bound-record-was-refused.md) of the root
that holds them, or if the code calls `getRawRoot` by interop. Other ways around a binding, such as an unmatched `pop-thread-bindings`, are not detected.
A root that is a handle of another cluster is refused, as in 0.2.0.

**Failed attempt.** Looking for any call of `getRawRoot` disabled the fix, because Clojure reads every Var that is not dynamic with it.

**Test.** `transaction_test.clj`: `binding-replaces-the-client-of-a-root`. It failed without the fix.
