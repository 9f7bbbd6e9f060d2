# Connections can use a server's last file descriptor (open)

Found by a model that read the causes of exits (K656), and shown by another. With a limit of 256 descriptors, a server accepted 184 clients, and exited when its WAL needed a new segment.
The manual requires a limit above `max-client-connections`, and the systemd unit sets one, but nothing checks it.

A lower `max-client-connections` would not be enough, because a socket takes its descriptor before the handshake that it may fail. The acceptor has to stop at a limit.

`DescriptorLimitTest` is an expected failure.
In the test the file is usually a class file, since its server runs from directories.
