# Lowering the lifetime and the retention together pruned the entries of valid certificates

Found by an independent tester of the self-hosting loop.

## Symptom

After `parameters set --cert-lifetime 20s --retention 20s`, all seven replicas pruned the entry of a certificate that had six hours left.

## Cause

The retention was compared only with the new lifetime.

## Fix

SetParameters refuses to lower the retention below the current lifetime, or at all until `LongerLifetimeEnd`. By induction the retention then covers every valid certificate,
so pruning, backfill, snapshots and the auditor need no change. Under versions 1 and 2 the dry run at admission refuses it; version 1 does not record an earlier, longer lifetime.

| Option | Why it lost |
|---|---|
| Pause pruning until `LongerLifetimeEnd` | Snapshots are kept per eighth of the retention, so they would pile up, and a new member would still backfill only the short retention. |
| Prune by the longer lifetime | The state does not hold it, and version 2 cannot start to. |

## Cost

After the lifetime is lowered, the retention cannot be lowered for one earlier lifetime, even to a safe value. `TestForgedRetentionDoesNotHideAnInvalidEntry` and `TestPruningUnderAShortenedRetentionNeedsTheOperator` lower both with the real state machine, and now do so at version 2, with the same assertions.

## Tests

`state.RetentionIsNotLoweredBelowTheLifetimeOfValidCertificates`
