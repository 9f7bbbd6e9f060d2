# A garbage collection turns on step counting

## Problem

A run counted its steps, and sampled its allocation there, only after the watchdog had seen it twice. If that thread got no core, a run that
allocated small objects or inside JDK methods could fill the heap.

## Options

| Option | Result |
|---|---|
| Count and sample from the first step of every run | Each step finds its thread's meter, and each short call takes about ten samples. The interval also grows to 1,024 steps, in which JDK methods can allocate gigabytes |
| A listener for collections | It runs on another thread, which may get no core either |
| A weak reference as the switch of every step | A call of 1.1 µs took about 0.2 µs longer. `refersTo` and a field that is not volatile did not help |
| That switch only in loops, `hasNext` and shipped methods | Chosen. Clojure's own methods, which have most steps, keep the plain test for a long run |

A heap cannot fill without a collection, and the collector clears the reference. All runs then count their steps until the watchdog's next sample
replaces it, or for as long as the watchdog does not run. Each meter has a second such reference, so it samples at its first step after each collection.

On a loaded machine, the median of six runs of that call was 1.16 µs of CPU time, against 1.17 µs in 0.3.0, with ranges of 1.10 to 1.60 and 1.03 to 1.37.
With the watchdog suspended and a heap of 512 MiB, an endless `cons` ran 0.3.0 out of memory three times of three. It now stops at its third of the heap.

## Limits

G1 can promote the reference before it clears it, and then the next full collection does. A concurrent collector such as ZGC keeps a referent that is
read during marking, but it blocks the allocating thread, which frees a core for the watchdog.
