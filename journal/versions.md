# One version number for the protocol and the format

## Problem

Every release so far needed a full stop and had no way back. Upgrades without a stop need a few things
that must already be true of the release that they start from. [docs/upgrades.md](../docs/upgrades.md) describes the result.

## Decision

- **The protocol and the format share one number.** `FormatVersion.SUPPORTED` is the range of a release, now 4 to 4.
  The cluster's version selects one: a newer server speaks and writes it until the operator finalizes an upgrade.
- **The first field of `Handshake` stays the newest version,** a variable-length integer. A server reads it before it decodes the rest.
- **The layout of a refusal stays fixed:** the tag and the message of `HandshakeReply.Refused`. So any two releases can refuse each other
  with a message that names both versions. `HandshakeTest` pins these bytes.
- **`SetFormatVersion` is each shard's copy of the cluster's version.** Its tag and layout never change. The entries before it follow the
  rules of the previous version, on every replica, and it converts the state. No request depends on another shard to learn the version.

The step from version 3 to 4 is a full stop. No code speaks protocol 3, but stored data of formats 1 to 3 opens in place.

## Options

| Option | Why not |
|---|---|
| Two numbers, as until now | They were equal in all three releases. Log commands embed protocol operations, and peers send each other log entries and snapshots, so a change of one is nearly always a change of the other. Two numbers would need a table of valid pairs |
| A version or a feature flag per message | Each combination is a configuration to test. One ordered number has one predecessor |
| One version in the handshake | The commands of the next release must talk to servers on either side of an upgrade, and its clients could not be deployed before `finalize`. One rule, that ranges overlap, serves every role |
| Shard 0 orders the versions | The first plan. A version only rises, so copies merge by their maximum, and the gossiped node list already stores and spreads such data. Safety comes from the promises, which precede any copy of the new number |
| The promise is the format version of `node.meta` | Every writer of that file, also adoption and a new incarnation, would have to carry it along. A file of its own is read once, before anything is written |
| Files in the layout of the cluster's version | Each writer would need the version, and both layouts. With the oldest supported layout, a change of layout takes two releases, and needs no switch |

## Testing

A test cannot add a record to a sealed interface. So `NextRelease` is a set of source edits, compiled in front of the class path as planted bugs are.
Real processes then run the two releases. The simulator has one class loader: there an old server is the next release with its range cut to the older version,
so it could decode a new record that it should never get. The simulator therefore checks the versions of the states and the refusals of a start, and only real processes show an old decoder.

A first version had the release's name in a constant. The compiler copied it into its users, so the next release reported the old name.

No check yet stops a contributor from changing a released record. It needs the layouts of a released version that is still spoken, and version 4 is the first.
