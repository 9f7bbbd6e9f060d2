# `AsyncApiTest` failed once in CI

**Found by** CI.

**Symptom.** The report named the class and no assertion, so the failure cannot be matched to a cause any more.

**Cause.** Two are known that fit. A closing consumer reordered values in 2 of 45 runs (64c28004), and a late `alts!` clause
broke the order that two tests require (k6).

**Fix.** Both are fixed, and a failed Clojure test now reports its assertions.

**Test.** Those of the two fixes. At 90d38b55 the class passed 16 of 16 runs on 4 shared cores, at a load average of about 60
to 90. That excludes only a frequent failure.
