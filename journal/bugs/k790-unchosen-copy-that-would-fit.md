# An unchosen copy that would fit is not saved (open)

Found by a model that tested the fix of k645. The admission counts the uncompressed bytes of a replica, but the file is compressed. With 213 MiB of text on a disk of 400 MiB,
0.4.0 saved 12.5 MB and became ready, and the new code waits. Nothing is lost.

A fix needs a dry run of the compression, or a write that can be aborted. The admission stays, because without it an incompressible copy fills the disk and stops every start.
