# A lasting refusal is an error, and an outage is not

## Problem

Puts and takes wait without a timeout. A worker that was left running during a restore was refused by every server, and waited forever with no error.
Its reads blamed a majority that was running. Another protocol version, another authority and a connection limit looked the same.

## Options

| Rule | Result |
|---|---|
| Every server refuses | One stopped server hides the cause |
| Every server that answers refuses | One replaced server, which waits for its peers, would turn an outage of the others into errors |
| Any connection that closes before the handshake counts | A proxy in front of a stopped server does that too |
| No connection, and a majority of the nodes has refused for 10 s | Chosen. A refusal is a refused handshake, another cluster id, or a TLS failure other than a timeout |

The client then gives up its sessions, and fails every operation with each server's reason. It keeps connecting, because credentials can be reloaded.
Closing it instead would have lost the cause for later calls.
