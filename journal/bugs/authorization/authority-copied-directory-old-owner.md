# The previous owner read the key in use from the agent's backups

**Found by** an independent tester of the fixes to keys and authority.

**Symptom.** After a restore with `cp -rLp` and a change of `owner`, the previous owner read the key from `current.<random>/key.pem`.

**Cause.** The new owner and mode were applied to generations only.

**Fix.** The copy [becomes a generation](authority-copied-directory-failed-write.md). A backup `key.pem.<hash>` of the key in use had the same fault, and is replaced with a hard link to the current file.

**Test.** `agent.NarrowerKeyModeAppliesToEveryCopyOfTheKey`.
