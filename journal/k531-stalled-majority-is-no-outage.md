# Stalled disks of a majority are not reported as an outage

Found by a model that wrote none of the code, testing operations. Open.

All 120 swaps failed, and `status` had only warnings.

**Cause.** `ProblemFinder` always makes a stalled disk a warning, and `NodeView` counts a voter as live if its node answers pings.

No fix was tried.
