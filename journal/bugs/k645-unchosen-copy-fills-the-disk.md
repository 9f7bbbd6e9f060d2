# K645: an unchosen copy filled the disk, and the server exited at every start

**Found by** a model, as a tester of operations.

**Symptom.** A server that returned after `force` with 210 MiB of topics on a disk of 400 MiB exited with "No space left on device", also at its next starts.

**Cause.** The admission counted the snapshot, but the file also has the topics' blocks. Its measurement could precede the load of the state. The partial file was never deleted.

**Fix.** The admission measures the loaded replica with its topics, and `force` uses it too before it replaces a replica. A start deletes partial files.
The test showed the stale measurement: adding the topics' size alone did not fix it.

**Cost.** `force` from a quarantine is refused until the running replica's copy fits.

**Test.** `UnchosenCopySpaceTest`, both of whose cases failed without the fix. The refusal of `force` has no test.
