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

## The start delay

The intact server then still took 16 failure timeouts to rejoin, as after any restart while another server is down: 80 s at a timeout of 5 s.
That [delay](k21-power-loss-while-a-peer-is-down.md) must only exceed the longest gap that a witness accepts between two probes. It was so long
to outlast a witness's pauses, and the 8 timeouts in which it probed a hung process.

It is now 4 s, within 8 to 16 failure timeouts, and a hung process is probed twice per delay. The default is unchanged. From a timeout of 500 ms
on, it adds nothing to the 8 timeouts for which a replica waits for absent voters anyway. Skipping the delay for a peer whose port refuses was not chosen:
a firewall refuses too, and it does nothing for a machine that is off.

`StartDelayTest.serverRejoinsSoonAfterTheElectionTimeout` failed without the fix. That class also checks hangs and an unseen boot at the shorter delay.
