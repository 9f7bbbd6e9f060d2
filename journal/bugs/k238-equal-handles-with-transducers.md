# `mult` ignored a second tap with another transducer

Found by a model that wrote none of the code, testing the clients and the core.async connector.

**Cause.** Handles were equal by name, and `mult` keeps its taps in a map.

**Fix.** Equality includes the transducer's identity. Deliveries still match by name.

**Test.** `transducer_test.clj`: `handles-with-different-transducers-differ`. Seen to fail without the fix.

**Cost.** None.
