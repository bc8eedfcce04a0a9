# Valid admin requests crashed every replica, again at each start

**Found by** an independent tester of grants, and by a review of the design. Script: `grants-key-state-overflow-crashes-replicas`.

**Symptom.** With a domain of 120 characters, 48 permitted names, eight roots and a pending change of the members, all seven replicas exited with
`length 32912 exceeds the maximum of 32768`. No request could undo it.

**Cause.** The control record's key state holds every root's certificate, retired ones too, and nothing kept it within `MaxKeyStateLength`.

**Fix.** `keyState.encode` evicts the oldest retired roots until the encoding fits, as a full bundle does. A record that fitted is unchanged, so every
log replays as before and no state version is needed. A cluster that had crashed under 717bba9d served again with the new program.

A larger limit lost, since hosts of 717bba9d would reject such a recovery link and the entry has little room left. Refusing the requests would not have
started a cluster that has crashed.

**Cost.** In such a state, a recovery that loses entries also drops the evicted roots from the bundle. They still count as retired, but
their expired certificates can no longer be attributed to them. Replicas of 717bba9d still crash in that state.

**Tests.** `state.TestKeyStateEvictsRetiredRootsToFitInAControlRecord`, `state.TestEveryKeyStateFitsWithoutItsRetiredRoots`, and the
[guard for all encodings](../../encoding-limits.md).
