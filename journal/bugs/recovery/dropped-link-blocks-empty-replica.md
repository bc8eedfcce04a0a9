# A dropped link kept an empty replica from rejoining

Found by a review of the fix for [clients' chains](recovery-reused-epoch-numbers.md), and shown in the simulator.

## Symptom

Under state version 2, a liar offered an empty replica the recovery's link and then a dropped one. It had not rejoined after 90 s.
With a dropped link and then valid ones it rejoined, but served that chain and no recovery record.

## Cause

Both branches use the same epoch numbers and mostly the same keys. A replica replaced only a link of the recovery's own epoch,
and only while the record's endorsing keys were in force. It never fetched a link again.

## Fix

- While a link that the log has not reached is dated before a known recovery, the replica asks one peer each second for the links from there on.
  It applies them with `Chain.SwitchBranch`, as a client does. An executed link is never replaced.
- That needs a replacement, so the current epoch must not accept a dropped link. After a loss before state version 3, the survivors
  rotate their keys until the remaining ones and f liars form no quorum. That also ends the replay of dropped heads after the guard's minute.
- Clients examined only the first link after the recovery's. They now examine all.

An earlier draft discarded the links as soon as the record was known, which could shorten a correct chain after a clock correction.

**Cost.** Before state version 3, a recovery with a loss adds up to one key rotation for each survivor.

## Tests

`sim.EmptyReplicaReplacesADroppedLinkAndRejoins`, `sim.EmptyReplicaReplacesADroppedLinkBeforeValidOnes`,
`sim.KeysOfADroppedBranchAndTwoLiarsFormNoQuorum`, `verify.MayHaveDroppedLinkFindsOneAfterLinksOfTheRecoveredLog`
