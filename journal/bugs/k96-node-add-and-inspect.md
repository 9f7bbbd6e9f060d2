# `node add` on a single server, and `inspect value` on an auto-ack handle

Found by a model that wrote none of the code, testing the operator's tools. `node add` told every node but the changed one, so a single server kept its address. It now tells that one too.
`inspect value` threw, because its stand-in for handles had no auto-ack form.

`NodeCommandTest.addChangesTheAddressOfASingleServer` and `InspectCommandTest.printsAnAutoAckHandle` failed without the fix. There is no cost.
