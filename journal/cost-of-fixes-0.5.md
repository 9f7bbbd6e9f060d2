# What the first fixes of 0.5 cost the dispatch job

Three servers of 4 cores ran `bench dispatch --in-flight 4096 --scale 0.25` for 15 s after a warm-up of 40 s, on an otherwise idle virtual machine of 32 cores.
The two commits alternated. All audits were clean, and no task was late.

| Commit | Tasks/s | Server CPU per task (µs) | Client CPU per task (µs) | Steal (%) |
|---|---|---|---|---|
| 6ce894f1 (0.4.0) | 78,886; 91,875; 91,196 | 110.6; 99.9; 101.4 | 186.7; 171.0; 175.1 | 4.76; 0.18; 0.03 |
| f4fc9acd | 82,749; 89,972; 87,691 | 108.3; 102.7; 104.8 | 183.0; 170.9; 177.3 | 0.83; 0.12; 0.25 |

The first pair was disturbed by the host. In the other two the rate is 2% and 4% lower, and a server's CPU time per task 3% higher.
That is near the noise, and we did not attribute it to single fixes.
