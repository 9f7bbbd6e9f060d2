# A garbage collection turns on step counting

## Problem

A run counted its steps, and sampled its allocation there, only after the watchdog had seen it twice. If that thread got no core, a run that
allocated small objects or inside JDK methods could fill the heap.

## Options

| Option | Result |
|---|---|
| Count and sample from the first step of every run | Each step finds its thread's meter, and each short call takes about ten samples. The interval also grows to 1,024 steps, in which JDK methods can allocate gigabytes |
| A listener for collections | It runs on another thread, which may get no core either |
| A weak reference as the switch of `Guard.step` | Chosen. A step reads one more field |

A heap cannot fill without a collection, and the collector clears the reference. All runs then count their steps until the watchdog's next sample
replaces it, or for as long as the watchdog does not run. Each meter has a second such reference, so it samples at its first step after each collection.

## Limits

G1 can promote the reference before it clears it, and then the next full collection does. A concurrent collector such as ZGC keeps a referent that is
read during marking, but it blocks the allocating thread, which frees a core for the watchdog.
