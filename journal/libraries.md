# Libraries in shipped functions

A validator that used clojure.spec was refused for the atom of spec's registry, a log statement for its namespace constant, and
data.json for the `DateTimeFormatter` in its default options. [The docs](../docs/function-shipping.md#libraries) describe the result.

| Subject | Option | Verdict |
|---|---|---|
| Spec | Build it into servers | Specs are closures of the client's release, and stored validators must outlive a server upgrade |
| | Ship only the specs that the code names | `s/keys` checks every registered key that it finds, and a stored validator has no client to ask |
| | Ship the whole registry | A large one would pass the limit of 4,096 classes, and one impure spec would refuse every call |
| | **Whole up to 512 specs, else by namespace and on request; a spec is refused when used** | Chosen |
| Logs and taps | Write them on the server | The wrong process, and once per run |
| | **Return them in the retained result** | Chosen. A resent request gets that same result, and a call without output pays a null check |
| Formatters | Read private fields | Needs `Unsafe`, about which JDK 24 warns; the class is not serializable |
| | **Parse `toString`, and compare the copy's output on 366 dates** | Chosen. The description omits custom text and an instant's precision, which the comparison finds |
| Locations | Look them up only for a static refusal | Keeps a bundle's hash when lines move, but leaves run-time refusals and stack traces without lines |
| | **Ship line numbers** | Chosen |

Capture realizes delays, and specs resolve their references in delays, which cache an exception. Capture therefore realizes a copy,
or a call before a forward reference was defined would break that spec in the client.

Wrong guesses: that spec resolves symbols only in macros (explaining a regex spec does so at run time), and that
the name in a location was free of gensyms (`for` nests two, which made bundles differ between processes).
