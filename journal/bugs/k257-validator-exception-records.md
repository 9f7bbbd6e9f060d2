# A validator's exception kept the records of its own bundle

**Found** by a model that wrote none of the code, testing the core.

**Symptom and cause.** A record in `ex-data` failed `=` in the body's `catch`. The data also held a function, a class or a sequence without an encoding, so the exception was not converted.

**Fix.** `PassThroughWriter` converts the rest and shares those parts. A class becomes the caller's class of that name.

**Test.** `catch-receives-the-records-beside-data-that-has-no-encoding` failed without the fix.

**Cost.** A lazy sequence of over 50,000 elements counts as infinite, and its records are not converted.
