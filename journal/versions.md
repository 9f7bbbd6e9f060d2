# One version number for the protocol and the format

## Problem

Every release so far needed a full stop and had no way back. Upgrades without a stop are planned, and they need a few things
that must already be true of the release that they start from. This entry fixes those things. The negotiation is not built yet.

## Decision

- **The protocol and the format share one number.** `Limits.PROTOCOL_VERSION` is defined as `FormatVersion.CURRENT`, which is 4.
  That number will become the cluster's logged version: a newer server speaks and writes it until the operator finalizes an upgrade.
- **The first field of `Handshake` stays the version,** a variable-length integer. A server reads it before it decodes the rest.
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
| A range of versions in the handshake now | Nothing could use it yet. A later version can append it after the first field |
