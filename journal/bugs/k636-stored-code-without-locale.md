# K636: Code that 0.3 stored decided by each writer's locale

- **Found by** a model, from a limit in the docstring of `lockstep.core`.
- **Symptom.** A validator of 0.3 accepted a value from a Turkish client that it refused from others. A lookup in a sorted set missed a key if its comparator ran with other defaults than those that had sorted it.
- **Cause.** Those bundles have no time zone and locale. A comparator that a shipped function composes of built-in functions has none either.
- **Fix.** Such a validator runs with the server's defaults, as in 0.3. The defaults that sorted a collection are unknown. So after the first comparison that reads a default, the order of all keys is checked, and the search is refused if they do not ascend. Sorting them again would have to run every comparator in each decoding.
- **Cost.** A search with such a comparator compares all keys once per decoding. A call with a bundle encodes its candidate before a validator without a locale runs.
- **Test.** `CodeWithoutLocaleTest`.
