# Benchmarks of other systems

## Ratis did not start

Ratis clusters took 50 s to start, or never did, and ran at 3,300 updates/s. The first guess was a race in leader
balancing, which was rewritten to continue until the first command; that did not help. The servers' logs showed
corrupt HTTP/2 frames. SOFAJRaft's `netty-all` 4.1.42 was on the shared class path, and it breaks Ratis although
Ratis shades its Netty, probably because gRPC reads Netty's version from an unshaded resource. Ratis servers now run
without that jar. The audit had passed throughout: a broken peer can look merely slow, so read its logs.
