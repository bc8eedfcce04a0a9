# A hung state directory stops the CRLs of all instances

**Found by** an independent tester of the agent, from the callers of `trustStore.save`.

**Symptom.** With `state_directory` on a frozen volume, `crl.pem` on a healthy one expired.

**Cause.** The CRL tracker waits for the mutex of a pending write of the state file.

**Wrong guess.** The key rotation was expected to stop DNS and renewals too. Both continued for the 40 s of the test.

**Fix.** `saveWithTimeout` saves on another goroutine and waits at most 5 s. Callers share one queued save, so a hang causes
at most two such waits. The checks for an unsaved chain or bundle no longer take `saveMutex`.

**Option that lost.** Without any wait, SIGKILL on a healthy disk could lose a recovery or a bundle that a caller had seen.

**Cost.** That can now happen if a write takes over 5 s, as it could after a failed write. `Close` has [its own timeout](../client/hung-state-blocks-close.md).

**Test.** `TestHungStateFileBlocksNoUpdateAndIsWrittenLater` in `client`.
