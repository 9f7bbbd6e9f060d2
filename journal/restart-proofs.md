# Restart proofs

Supersedes the witness of `rolled-back-disks.md`. The comparison of logs described there stays.

## Problem

A rolled-back disk looks intact, so a restarted replica waits for all members of its shard. To resume while one was down, a running
peer vouched that it had seen the process end. It inferred that from how TCP connections closed, from refused ports and from four timers.
A firewall that rejects connections could hide a whole run, and one rolled-back disk then lost acknowledged writes (an expected failure
in the witness's tests). It also failed the other way: a pod whose name did not resolve for 6 s, or a rebooted host, got no witness.

## Options

| Option | Result |
|---|---|
| Delete the witness, and always wait | Safe, but with one server down every restart needs an operator. That outage is far likelier than a rollback |
| An option that assumes no rollback | Moves the guess to the operator |
| Vouch only for restarts within 4 s | Safety would depend on a clock |
| The server proves that its disk is current, by a marker in a tmpfs or a token that peers use up | Chosen |

## The model

`RestartProofModel` was written before the code. It has one server, one shard, two hosts, two peers and one disk image. Steps are starts, crashes,
stops that may end half-way, reboots, snapshots, rollbacks, pings whose answer may be lost, and peers that forget. Renaming the random
ids makes the state space finite: 768,144 states, no violation. Without any one of its ten rules it finds a violation.

A first version used nested records as keys and did not finish in 60 s. It also kept ids that no peer could match again.

## What changed from the first design

| First design | Built | Why |
|---|---|---|
| A separate random token, which holders store at the stop | The host id is the token | Live peers store it already, so a stop needs no round trip, and one compare-and-set serves both proofs |
| A stopping server deletes its marker | It retires the id, and the marker then needs one holder | Otherwise a server that fails during a plain restart of another is awaited. The model shows that the marker must need a holder |
| Peers store ids durably | In their own markers | A peer's rollback would restore a used token. A peer that lost its marker has no proof either, so forgetting costs little. It also needs no sync, and no room on a full disk |
| No retry of the compare-and-set survives the process | None survives the host | The danger is an id that a copy of the disk can repeat. A marker has no copies, so a failed start after a reboot keeps the proof |
| A peer stores the id of any start | Only by compare-and-set, after the starter has voided its proof | The model: the first ping replaces the evidence, and the answer is lost |
| The marker is mapped into memory | One `pwrite` of 8 bytes per sync | 0.8 µs of CPU on a busy test machine, beside a sync of hundreds. A mapping cannot be released in Java 17 |

Two rules are argued, and not in the model:

- The reports must be a majority of the disk's own membership too. A run on another host can add a member that never learns its id.
- With five replicas, two servers that were both moved and rolled back can confirm each other's old ids. So one unverified reporter counts as absent.
  The price is that with two of five down, two that restart at once wait.

## Wrong guesses

- One marker per data directory, and one id per node, seemed enough. A start without the volume then erased the proof of the real
  directory, and `RebuildTest` failed. Both are now kept per incarnation.
- Every disk behind its marker seemed damaged. In one simulator seed a disk was rolled back, repaired on a second host, and returned to
  the first, whose marker quarantined it while a peer was down. The marker now has its writer's boot ids, and quarantines only a disk whose last boot is among them.
- A run that has no replica of a shard seemed verified for it. A rollback can remove the replica, so only a first boot lists such shards.
- `lockstep adopt` puts old copies at the same path on purpose. The marker would quarantine them, so it leaves a file that voids the marker.

## Cost

A power loss with an immediate restart used to resume if the peer saw the reset in time. It now waits, like every other power loss.
A rollback on a host that stayed up is now quarantined at once, even with no peer running.

## What a test on real processes added

- `force` opens a gate without a majority of the other voters, so the absent one keeps an old host id. If the forced run was on a second host, the first
  host's marker and that server later prove an old disk together, and the shard serves an earlier state. Neither has any trace of the run, so their state equals
  that after two crashes. Only refusing to resume after those would exclude it, and `force` already requires that the absent server stays away.
- A kill between the commit of a boot and its first marker loses a stop token, which only the next boot may use. Accepting an older token would be as safe as a
  rollback to it, but needs an order between tokens and markers, for a window of milliseconds.

## Host ids only in a peer's memory

The first finding above was a wrong answer that three faults could cause: C is given up, A's disk returns from before the `force`, and B is down.
The state of A and C equals that after both crash while B is down, so any rule treats the two cases alike. The earlier conclusion was to resume in both.
A wrong answer costs more than a wait, so both now wait.

| Option | Outcome |
|---|---|
| `force` refuses if a server has changed its host, unless the operator states that the absent one will not return | Rejected. The operator has already stated that, and it is a promise about the future. Telling a new host from a rebooted one also needs a machine id, which images clone. A stop token whose only holder is C has the same flaw on one host |
| A restarted peer counts as absent until it is verified | Rejected. C can be verified through B without meeting A, and then still has A's old id |
| Peers keep host ids only in memory, and a peer without one voids the proof | Safe. But with one server down, any two servers that restart together lose all their proofs, also if they share no shard |
| The same, but such a peer only counts as absent. The marker lists it until the server is verified | Chosen |

`force` now needs only a fact about the present: the absent servers are stopped. It refuses if one answers a peer but not the command, or the command but not a peer.
A server that runs and answers nobody cannot be excluded by any rule, since it sees exactly what it sees when B is down and A restarts.

The cost: if all three replicas of a shard are down at once and only two return, they wait for the third, as after a power loss.
The model has a `force` step now, and finds a violation if a stopped peer keeps its ids. The lists of such peers made its test take 131 s.
Treating the two hosts and the two peers as interchangeable lowered that to 37 s.

An independent trial on server processes, each time with one server down, found no new wait. Single restarts in turn resumed after SIGKILL, after SIGTERM, after a crash loop, and after
a restart of all. With five servers, two that restarted together stopped only the shard that they shared with the absent one. With three, those two wait, as they did in 0.3.0.

Three planted bugs of the stop token then outlived 200 seeds each, and the one that we searched further outlived another 3 minutes on 18 cores. We suppose that a peer without an id now hides them in most schedules.
They left the random search, and `ProofStoreTest` has a case that fails with each: a token that needs no holder, a marker that needs none after a stop, and two copies that propose one id.
Random schedules therefore say little about stop tokens.

A review confirmed those three cases, but found that no scenario of `RestartProofTest` lost a write with any of the bugs, and that none failed at all with the last two. The scenarios restart the
observer to erase the positions that it has seen, which now erases its host ids too. Three new ones keep it running. In two, it is cut off before the stop, so it is no holder and keeps the old id.
In the third, ten starts on an empty disk displace the first copy's boot from the eight that it remembers. `StopTokenBugsTest` plants each bug, and requires its scenario to lose the 20 acknowledged writes.
