# Saturated clients at 60,000 tasks a second

## Problem

At 60,000 tasks a second, 400 clients in five processes saturate their 12 cores. Their CPU time per task had risen from between 176 and 190 µs to 210 and 226.
The suspect was the [limit on handler threads](client-run-queue.md), whose gain only a test program had shown.

## Options

One build had temporary switches for four changes.

| Switch | Values |
|---|---|
| Thread limit | *None*; *lasting*, at a surplus in 14 of 16 periods; *any*, at every surplus |
| Growth of the limit | An eighth per period; *slow*, a 64th |
| Servers' cycles | *Long* is the reverted variant of [turns per cycle](turns-per-cycle.md) |
| I/O threads per client process | Two; *one* |

Five servers of 4 cores ran on an AMD EPYC with JDK 17, with a warm-up of 40 s. The channel's leader froze in second 8 of 20, which have 1,200,000 tasks.
**Each row is one run** with a clean audit, on one of three hosts. A star marks a host's first run, which was slow on all three.

| Host | Limit | Other switches | Tasks/s | Late tasks | Latest, ms | Client µs | Server µs | Most threads | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| A* | Lasting | | 39,200 | All | 22,544 | 240 | 220 | 24,000 | 12.3 |
| A | None | | 47,900 | All | 13,238 | 207 | 189 | 24,000 | 1.7 |
| A | None | Long | 53,800 | 1,053,452 | 3,441 | 195 | 164 | 24,000 | 0.1 |
| A | None | Long | 58,100 | 1,190,881 | 3,457 | 181 | 152 | 24,000 | 0.0 |
| A | Lasting | Long | 59,800 | 62,466 | 2,228 | 163 | 147 | 22,000 | 0.0 |
| B | Lasting | Long | 50,700 | All | 9,437 | 203 | 171 | 24,600 | 0.2 |
| B* | Any | Long | 55,300 | All | 3,555 | 182 | 164 | 16,400 | 0.3 |
| B | **Any** | | 56,700 | 378,620 | 2,867 | 189 | 174 | 7,700 | 0.0 |
| B | Any | Long, slow | 56,000 | 541,575 | 1,729 | 194 | 173 | 6,600 | 0.8 |
| B | Any | Long, slow, one | 59,900 | 38 | 1,147 | 176 | 152 | 6,500 | 0.0 |
| C | Any | Long, slow, one | 59,900 | 0 | 963 | 173 | 151 | 6,700 | 0.0 |
| C* | Any | Slow, one | 55,500 | All | 2,802 | 188 | 187 | 8,000 | 1.0 |
| C | Any | Slow | 57,300 | 407,872 | 1,417 | 192 | 180 | 6,600 | 0.0 |
| C | Any | One | 59,000 | 48,683 | 1,409 | 181 | 168 | 10,800 | 0.0 |
| C | Lasting | One | 55,600 | 622,906 | 2,392 | 193 | 165 | 24,800 | 0.0 |

Other loads show what each switch costs.

| Load | Variant | Result |
|---|---|---|
| The freeze at 30,000 a second on servers of 2 cores: p50 and latest task in ms; server and client µs | Any | 17, 864; 223, 250 |
| | Any, long | 24, 881; 225, 264 |
| | Any, slow, one | 20, 983; 221, 237 |
| Highest rate on three servers: tasks/s; server and client µs | Lasting | 87,900; 103, 177 |
| | Any, long | 87,100; 101, 176 |
| | Any, slow, one | 88,300; 103, 171 |
| Swaps per second: one counter; skewed keys | Two I/O threads | 509,000; 404,000 |
| | One | 454,000; 387,000 |

## Decision

- **Platform threads are limited at any surplus.** In the two pairs that differ only in this, a task cost the clients 182 against 203 µs, and 181 against 193.
  Virtual threads still need a lasting surplus, because the stricter rule lowered their rate earlier. They were not run again.
- **Long cycles are not restored.** They save about a tenth of the CPU time of servers that are half idle, and nothing on saturated ones, where the median rose from 17 to 24 ms.
- **Slow growth is not kept.** It shortened the latest task at 60,000 a second, but its one run at 30,000 came within 17 ms of a late task.
- **Two I/O threads stay.** One saves the clients 3 to 5% when five processes share their cores, and costs a single process 4 to 11% of its rate.

All four changes together nearly met the target at 60,000 a second, with 38 and 0 late tasks. We did not choose them, because the latest task at 30,000 matters more.
They are the first thing to repeat, with three runs of each load.

## Wrong guesses

- The limit was not the regression. Its weakening was: the faster runs had the first version, and the lasting rule allowed as many threads as no limit.
- The proportional deadline of a cycle was blamed for one task at a time, at 5.2 against 4.6 ms. The median was 4.22 ms with a deadline and a target of 0.7 ms,
  4.26 with a target of at least 0.4 ms, and 4.16 with long cycles. The output of the unchanged variant was lost, so this shows only that the three do not differ. Nothing was changed.
