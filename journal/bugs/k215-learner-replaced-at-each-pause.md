# A rebuild started again at each short pause

Found by a model that wrote none of the code, testing the operator's tools. Both candidates for a slow rebuild paused for 0.4 s every 20 s. In 140 s, 14 learners were added and removed.

The [fix for a stalled learner](k91-short-node-blocks-rebuild.md) replaced one whose node was merely unstable, because a stalled disk never counted as down.
Now a node counts as down once it has been down or degraded for 20 failure timeouts without interruption, and only then loses its learner.

`RebuildTest.learnerSurvivesAShortPause` failed without the fix, and `learnerWhoseDiskStaysStalledIsReplaced` covers the earlier one. A stalled learner holds up a repair for 5 s.
