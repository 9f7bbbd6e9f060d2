# K726: A relative URI made a value unreadable

- **Found by** a model, as tester.
- **Symptom.** `URI.relativize` returned `2026-01-01T10:00`. The write committed, and no process could decode the atom or take the value.
- **Cause.** A URI is encoded as its text, and `relativize`, `resolve` and `normalize` can build one whose text does not parse, or parses to another URI.
- **Fix.** Encoding refuses such a URI, and a `Ratio` whose denominator is not positive. A text that is already stored decodes with the prefix `./`, which names the same resource.
- **Cost.** Encoding parses each URI.
- **Tests.** `value-that-would-not-decode-is-refused`, `stored-relative-uri-with-a-colon-is-readable`.
