# Matrices and string builders escaped the allocation check

**Found by** a model that wrote none of the code, testing the fix of k260.

**Symptom.** With a state at 90% of its limit, a function that endlessly collected `(make-array Long/TYPE 7 1050000)` ended a
server, and once two of three.

**Cause.** The guards of multidimensional arrays, builder capacities and pushback buffers limited one object, but did not
announce it to the meter.

**Fix.** They announce their arrays, with the padding of each row. The verifier already refuses the `multianewarray`
instruction. Arrays that other JDK methods allocate are still noticed only afterwards (k260).

**Test.** All five cases of `AllocationLimitsTest.guardCountsTheHeapOfItsArrays` failed without the fix.
