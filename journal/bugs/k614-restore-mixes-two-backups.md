# A restore mixed two backups

**Found by** a model, as tester, with real processes.

**Symptom.** A scheduled `backup --output FILE` ended while `init --restore FILE` ran. Of 64 refs that one transaction wrote, some had the old value and the others the new one.

**Cause.** `BackupFile` opened the path again for each entry and each pass.

**Fix.** It keeps the verified archive open, so the restore completes from the first file. It also checks the checksum of the bytes that it has parsed, so a file that is overwritten in place is refused.
This replaces the comparison of modification times in `open-backup`.

**Test.** Both cases of `BackupFileTest` failed without the fix.

**Cost.** A second CRC-32 of each entry. A replaced file keeps its disk space until the restore ends.
