# resolve-outcome answered for one object of set-validators!

**Found by** a model that wrote none of the code, testing histories.

**Symptom.** It reported the call as applied with 81 of 30,000 validators replaced.

**Cause.** `ValidatorReplacer` passed on one object's exception, with that object's resolution. A definite error of one object or of the scan likewise resolved to `not-applied` after other replacements.

**Fix.** The call waits for its pending replacements. If one succeeded or has an unknown outcome, it throws `:lockstep/outcome-unknown` with the counts, and with the error as the cause.
`resolve-outcome` throws that again, since neither of its answers describes a partial replacement. If nothing changed, the error keeps its type.

**Rejected.** Finishing the replacement in `resolve-outcome` could overwrite a validator that was set later.

**Test.** `ValidatorReplacerTest` failed without the fix.

**Cost.** After a partial replacement, a caller finds the error's own type in the cause.
