# One node that was short of disk stopped all rebuilding

Found by a model that wrote none of the code, testing the operator's tools. The planner chose that node in every round, and the leader refused it in silence.

The planner now skips nodes with a shortage. Likewise, a learner on a node that is stalled or down no longer holds up a repair that another node can make.

`RebuildTest.serverThatIsShortOfDiskDoesNotBlockARebuildElsewhere` and `PlannerTest.repairsAShardWhoseLearnerHasStalled` failed without the fix.
A replaced learner loses its progress.
