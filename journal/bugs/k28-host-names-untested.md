# Following a host name to a new address had no test on real servers

**Found by** its authors, and confirmed by a model that wrote none of the code, reviewing the tests.

**Cause.** The tests' clusters use IP addresses, and a JVM selects its hosts file only when it starts.

**Fix.** `HostNameTest` runs three servers, the command line and a client as processes with a hosts file of their own, and moves
each server to another loopback address. The client caches its lookups for good, so it depends on what the servers tell it.
The product needed no change.

**Test.** It failed after the last move when the servers did not announce the resolved addresses.

**Cost.** About 15 s of test time.
