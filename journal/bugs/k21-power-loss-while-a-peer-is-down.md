# A server that loses power while another is down waits for that one

**Replaced in part.** [Restart proofs](../restart-proofs.md) have replaced the witness. The argument for the wait still holds.

Known from [rolled-back-disks.md](../rolled-back-disks.md), which argues that safety requires it. A model that did not write the argument checked it.

## The argument holds

Let B be down, and let C see A fall silent and return. In one history A lost power. In the other C was cut off, B returned, A and B acknowledged writes,
B failed, and A was rolled back. A's disk and C's memory are equal in both, so A and C must wait in both, unless A and B may never continue without C.
That would stop an ordinary majority instead. Only storage that a rollback cannot touch would tell them apart.
`WitnessTest.majorityResumesAfterAPowerLossWhileTheThirdServerIsDown` is expected to fail.

## Its conclusion was incomplete

Seeing the exit was taken as enough. But the same second history can follow an exit: A is stopped for a volume snapshot, starts again while C is cut off,
works with B, and is rolled back. Its boot counter goes back too, so C vouched, and one rolled-back disk lost 20 writes
(`WitnessTest.witnessThatMayHaveMissedAWholeBootDoesNotVouch`, which failed).

Now a new process opens no replica until all peers have answered it, or for 16 failure timeouts. A witness probes a stopped peer's port at every ping
interval. If 15 failure timeouts pass without a refusal, it vouches only for the absence of those servers whose ports it found closed meanwhile.

## Cost

While any server is down, a restarted one rejoins after 4 s. A machine that is silent for that long, as in a reboot, waits like one that lost power.
A process that only hangs [does not](k142-restart-after-hang.md).
