# After a full stop, `status` used the placement from `init`

Found by a model that wrote none of the code, testing the operator's tools. It named removed nodes as missing, and showed the awaited server without replicas.

Only a leader announces a route, so a restarted cluster has the first placement until it elects. Every replica now reports its membership, and `status` uses that
when no route was announced. If no replica answers, it names the nodes that are down. Seeding the routes from the logs was not chosen: a route deletes replicas, and one
without a leader's term would delete a diverged one.

`NodeCommandTest.statusNamesTheCurrentReplicasAfterAFullStop` failed without the fix. There is no cost.
