# The value codec

## Problem

State is bytes, so every transaction decodes and re-encodes each value that it writes. The format must
keep collection type and iteration order: a prototype that restored maps through EDN changed their
order in 18% of its histories. It reads untrusted input, and must work without the application's
classes.

## Choice

Our own tagged format (docs/value-format.md). Nippy, Fressian and Transit were not measured. We need
handles, closures and records without their classes in one stream, and a bound on allocation for any
input, which would have meant replacing most of a library's handlers.

## Decoding speed

Thread CPU time per decode, median of 21 batches, in three runs per variant, run side by side. The
machine's load average was 45 to 70, which explains the spread. Each row changes one thing.

| Variant | 100-entry depot (µs) | 561-byte parcel (µs) |
|---|---|---|
| As built | 2.5, 3.1, 5.0 | 0.9, 1.1, 1.2 |
| `Keyword.intern` instead of the keyword cache | 10.1, 10.4, 10.7 | 2.4, 2.5, 2.7 |
| Transient `assoc` instead of building the trie | 7.7, 8.8, 8.9 | 1.5, 1.5, 1.6 |
| With a loop that decodes common tags inline (rejected) | 2.9, 4.1, 4.4 | 0.7, 1.1, 1.1 |

- **Keyword cache.** A keyword of up to 15 characters is two 64-bit loads, one table probe and two
  comparisons. The table has a fixed size, so hostile input cannot grow it.
- **Building the trie.** A hash map iterates in trie order, so the decoder allocates each node once. It
  calls two package-private constructors of Clojure, which exist in 1.11 and 1.12. The order is checked
  from the hashes; a collision, a nil key or a wrong order takes the transient path. An earlier single
  run showed a gain of only 25% (4.5 against 5.9 µs).
- **Wrong guess.** A profile put a third of the samples in the tag dispatch, so we inlined it with the
  offset in a local. The difference was within the noise, and the loop was dropped.

A dispatch decodes and encodes a driver and a parcel, about 2.6 µs, and in one task of ten two depots.
The goal of 60,000 dispatches/s on 12 cores allows 200 µs each, so we stopped here. The next step would
be to keep the decoded form of hot values on the leader.

## Details that were not obvious

- A record without its class cannot extend `APersistentMap`, because `(= {:x 1} record)` would be true.
  It gets a generated subclass with the record's name, so `class` and `pr-str` agree with the client.
  Its `hashCode` first came from `AbstractMap` and differed; a differential test found that.
- A sorted collection is rebuilt from its stored order, without comparisons. A
  `swap!` on another part of the value therefore never loads the comparator's code.
- `Pattern.flags()` includes embedded flags, so recompiling `a(?i)b` with them changes its meaning.
- Checking each count against the remaining input does not bound memory: 512 nested vectors can each
  claim all of it. The reader charges every count against one budget, the input's length.
- An exception or a pattern takes a few bytes encoded and kilobytes decoded, hence their own limit.

## Speed before release 0.4

`ValueCodecBenchmark` with JDK 17, on a shared 32-core AMD EPYC at a load average of 16. Runs there vary by a factor of two.

| Value | Bytes | Decode | Encode |
|---|---|---|---|
| Driver: 8 entries | 165 | 0.28 µs | 0.17 µs |
| Parcel: 10 entries, with nested collections | 561 | 1.3 µs | 0.80 µs |
| Depot: 10 entries | 102 | 0.49 µs | 0.22 µs |
| Depot: 100 entries | 1,092 | 5.7 µs | 1.8 µs |
