# An unreadable `suspect-key` stopped every start

**Found by** a developer, from the code, after [the same fault in the data directory](../storage/core-unreadable-file-blocks-start.md).

**Symptom.** With EIO on `suspect-key` in the key directory, the replica exited at each start.

**Cause.** The read's error was returned like that of `secrets`.

**Fix.** The replica treats its newest key as suspect and rotates it. The scrub rewrites the file, so the next start does not rotate again. Ignoring the file lost, since it could leave a leaked key in force.

**Cost.** One key rotation.

**Test.** `sim.UnreadableSuspectKeyCausesOneRotation`.
