# The lazy data of a validator's exception saw root values

**Found** by a model that wrote none of the code, testing the core.

**Symptom and cause.** A `filter` in `ex-info` ignored the validator's bindings, which were popped before it was realized.

**Fix.** If a validator has bindings of application Vars, its exception is encoded once before they are popped.

**Test.** `lazy-exception-data-sees-the-bindings-of-the-validator` failed without the fix.

**Cost.** That data counts toward the limits of the call, even if a `catch` ignores it.
