# Stored code sees records whose class it lacks through proxies

## Problem

A validator or a comparator may name only an interface. The records that implement it arrive later, in the bundles of the writers, and each bundle has its own copy of the interface.

## Options

| Option | Result |
|---|---|
| Ship all implementations with the validator | Java cannot list them, and later ones would still be missing |
| Link both bundles in one loader | Exact, but each pair of bundles needs a link, a cache entry and a merge of trimmed classes |
| Rewrite type tests and interface calls to work by name | Slows all code, and misses the casts that the JDK generates for lambdas |
| Refuse the call | Safe, but an interface with records is ordinary Java |
| A proxy class with the record's name and components | Chosen. The codec decodes it as any record, and only such values pay |

A proxy has its own loader, so the sandbox defines all shipped classes as public.

## Limits

A method of a proxy runs on copies, so one that takes a function or modifies an argument is refused. A sealed interface avoids proxies, because its records are shipped with it.
