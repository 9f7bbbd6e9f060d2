# Classes of stored values

## Problem

A bundle has only the classes that its code reaches, so a server decoded any other record as a generic map. The generic
record differed silently: `(update bin :total * 1.25)` on a `^long` field committed 12.5 instead of 12, a `Comparable`
record was not comparable, and a sorted set of them could not even be decoded. Enum constants had the same problem.

## Options

None of the rejected options was built or measured.

| Option | Why not |
|---|---|
| Embed the class in the value, as comparators do | Kilobytes in each channel element; the code is stale after a deployment; two values bring two unequal copies of one class |
| Ship every loaded record class with every call | Each call scans all namespaces, and each bundle gets the records of all libraries |
| Ship the classes that the client has encoded or decoded | The result depends on what the process did before |
| Refuse | Allowed, but `(swap! route sort)` is an ordinary program |
| **The server requests the class, and the client repeats the call** | Chosen: free until needed, and uses the caller's current code |

A stored record now lists its interfaces and primitive fields, once per value. The generic class implements the
interfaces with methods that request the class, so ordinary updates still need no bundle. Enums, Java records, arrays
and records of format version 1 are requested at decoding, because no substitute can intercept `class` or `instance?`
for them. The bundle records the answer "absent" too, so a client without the class still updates the rest of a value.

## Order of sets whose elements hash by identity

Refusing them at the write would have made existing sets of enum constants impossible to drain. A decoded hash map whose
local order differs from the stored one is instead a subclass that iterates in the stored order. A set backed by an array
map was considered first, but its lookups are linear.

## Exceptions

Searching for a constructor that reproduces the message cannot restore `DateTimeParseException` or an application
exception that formats its message. Exceptions are now allocated as serialization does it, and their fields are copied.
The `limit-exceeded` for an `ex-info` with infinite data came from its `toString`, which prints the data, and not from
the codec.
