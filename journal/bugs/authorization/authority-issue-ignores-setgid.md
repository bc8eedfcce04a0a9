# `cert issue` ignored the group of a set-group-ID directory

**Found by** an independent tester of the fixes to keys and authority.

**Symptom.** `key.pem` had the command's group, where the previous release gave it the directory's.

**Cause.** A `chmod` of the staging directories cleared the bit that they had inherited, before the files were created.

**Fix.** The files are created first. Keeping the bit in the `chmod` lost, since the kernel clears it for a user outside the group.

**Test.** `credentials.FilesGetTheGroupOfASetGroupIDDirectory`.
