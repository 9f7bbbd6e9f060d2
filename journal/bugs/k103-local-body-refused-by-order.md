# Whether a local `ls/dosync` ran depended on the order of its forms

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** `(ls/dosync (swap! local-atom inc) (alter local-ref inc))` was refused, and the reverse order ran.

**Cause.** Only the first value without an encoding decided whether the body was local.

**Fix.** After a refusal, `BundleBuilder.isLocalBody` visits everything that the body reaches, including the content of local atoms. The body runs locally
if it reaches a local ref, or no handle and no client.

**Test.** `a-body-runs-locally-whatever-it-reaches-first` failed without the fix. **Cost:** a second traversal for a body that cannot be shipped.
