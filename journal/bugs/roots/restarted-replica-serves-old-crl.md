# A restarted replica served a CRL that lacked a revocation

**Found by** a test that showed it once. Nine later restarts of an idle cluster did not.

**Symptom.** Just after a restart, a replica's distribution point served a validly signed CRL without a revocation that had committed while it was down.

**Cause.** The replica had the CRL of its stored state signed as soon as it heard a quorum, and served it before it had caught up. Delaying its catch-up in the simulator showed that at the first attempt.

**Fix.** The distribution point serves nothing until the replica votes, and then nothing older than the CRL that was committed at that moment. Comparing with the latest committed CRL at every
read lost, since each revocation would then cause 404s until its CRL is signed.

**Cost.** A replica that starts as a learner answers 404 until it votes.

**Test.** `sim.RestartedReplicaServesNoReplacedRevocationList`.
