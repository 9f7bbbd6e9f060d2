# The status page

## Problem

The first page drew its own conclusions from one server's routes. It stayed green while replicas were learners, because routes
do not say who has caught up, and while its server hung, because only the end of a request changed the banner.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Verdict | The server asks all nodes, and embeds the `StatusReport` of the `status` command | More facts in the routes: that leaves two implementations of one verdict |
| Access to peers | The handshake role `MONITOR`: a node credential, three read-only requests | An administrator's credential on each server |
| History | Each server with an HTTP port polls all counters every 2 s, on connections that stay open | Fetching each node's history on demand: a crashed node takes its share of the chart with it. Counters in the load reports: every cluster would pay, with or without an HTTP port |
| Busiest keys | The existing sample of 1 message in 32. The loop copies it, and a background thread counts | A heavy-hitter sketch, which hashes every key of every request |
| Backlogs | One pass over a leader's channels per refresh, while a page is open | An index ordered by backlog, which every put and acknowledgement would update |
| Age | A timer in the page, independent of its requests | A request timeout alone: it must exceed the server's liveness timeout of 8 s |

The request path has no new instruction. Polling costs each server one request per 2 s from every server with an HTTP port.

The first browser test dumped the document once after loading, so it could not see an open page go stale. The test now keeps one
page open through the DevTools protocol, which can also hold a request forever.
