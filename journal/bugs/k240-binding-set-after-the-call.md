# A repeated asynchronous call read a binding that was set later

**Found** by a model that wrote none of the code, testing clients.

**Symptom and cause.** A value that `set!` assigned after `swap-async!` had returned was committed. The call kept the caller's binding frame, whose boxes are mutable.

**Fix.** An asynchronous call or transaction keeps a copy of the bindings of application Vars. Copying the whole frame took 7.5 µs under `clojure.main`, which binds 32 Vars.

**Test.** `ClassRequestTest.callsKeepTheValuesOfTheirBindings` failed without the fix.

**Cost.** Each asynchronous call scans the bindings of its thread, which takes about 0.7 µs there.
