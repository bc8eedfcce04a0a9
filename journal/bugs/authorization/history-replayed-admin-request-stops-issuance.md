# A replayed admin request made issuance fail

**Found by** an independent tester of request histories. [The wait for a checkpoint](../storage/core-checkpoint-omits-committed.md) had caused it, and no release has it.

**How it showed.** A client without a key submitted four committed `member rotate` requests in a loop. Up to 6 of 12 `cert issue` commands then failed with
"only a control operation may be urgent". Without any replay, a control request was confirmed before a checkpoint had its entry.

**Cause.** A head was signed in the greatest lane of the requests that waited for it, which is the urgent lane for a control request. The issuer rejects a head there.
All callers share one task for each head, so the rejection also failed the certificates under it.

**Fix.** A head is signed in the interactive lane at most. The other two users of the urgent lane sign a control request's certificate and a root, which the issuer accepts.

**Options that lost,** on paper.
- Accepting heads as urgent would let a client without a key spend the quota that transport renewals need.
- Failing only the waiters of the rejected lane adds a path that no caller reaches any more.

**Cost.** Control requests now wait for the checkpoint as the others do: up to 500 ms while too few members can sign.

**Test.** `sim.TestCheckpointCoversAConfirmedControlRequestWithoutAQuorum`.
