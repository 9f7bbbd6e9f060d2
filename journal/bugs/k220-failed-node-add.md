# A failed `node add` left its node in the cluster

Found by a model that wrote none of the code, testing the operator's tools. A server with another `cluster-name` never joined, but stayed listed as down, which suspended the balancing of replicas.

The command must publish the node before the server can join. It now restores the previous description if the join times out, which also covers an address that the other servers
cannot reach. `NodeCommandTest.addThatFailsLeavesNoNodeBehind` failed without the fix. A command that is killed meanwhile still needs a repeat, or `node remove`.
