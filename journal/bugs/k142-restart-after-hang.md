# A restart after a hang needed `force`

**Replaced.** [Restart proofs](../restart-proofs.md) have replaced the witness.

Found by a model that wrote none of the code, testing the changes to storage and recovery. While another machine was off, a server hung for 6 s, was killed and restarted, and its shards waited.

## Cause

The check for [an unseen boot](k21-power-loss-while-a-peer-is-down.md) took only refusals as evidence. A hung process keeps its port open, so it looked like a partition.

## Fix

A connection that the host accepts, and that no process answers, is evidence too: a working boot would have answered. It counts for the time of its acceptance.
A proxy also accepts connections while the path behind it is cut. So this holds only for a peer that saw the same source port on the last control connection as this node.

## Test and cost

`WitnessTest.witnessVouchesForAProcessThatHungBeforeItWasKilled` failed without the fix. Behind a proxy, or a NAT that changes ports, a hang of 4 s still counts as a power loss.
