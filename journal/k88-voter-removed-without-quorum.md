# A voter was removed although the rest had no quorum

Found by a model that wrote none of the code, testing the operator's tools. `node add` accepted a server with the id of a running node. One start on an empty directory, while another
server was down, left shards without a leader after the intact directory was back.

## Cause

`status` keyed answers by the id that they claimed, so the new server hid the real one. A leader demoted a voter with a new incarnation even if the
other voters could not commit that, and the entry then outranked the intact log.

## Fix

An answer counts for a node if it comes from the node's address, or from a member that agrees on that address. `node add` also refuses an id that peers
still reach. A leader demotes only if the remaining voters are caught up.

Nearby: commands used only the seeds' node lists. They now merge the list of every answer, and ask the nodes that it adds.

## Tests and cost

These failed without the fix: `NodeCommandTest.addRefusesTheIdOfARunningNodeAlsoFromASeedAddress` and `statusIsCurrentAlthoughItsSeedHasAnOldNodeList`, and
`RebuildTest.startOnAnEmptyDirectoryDoesNotRemoveAVoterThatTheMajorityNeeds`. There is no cost.

The server then rejoins after 16 failure timeouts, as after any restart while another server is down.
