# A hung state directory stops the CRLs of all instances

**Found by** an independent tester of the agent, from the callers of `trustStore.save`.

**Symptom.** With `state_directory` on a frozen volume, `crl.pem` on a healthy one expired.

**Cause.** The CRL tracker waits for the mutex of a pending write of the state file.

**Wrong guess.** The key rotation was expected to stop DNS and renewals too. Both continued for the 40 s of the test.

**Fix.** None was tried.

**Test.** [`hosts-hung-state-stops-agent`](../test/knownbugs/hosts-hung-state-stops-agent.md).
