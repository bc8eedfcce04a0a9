# A long loss leaves certificates valid

**Found by** a review of [the padding after a loss](../../padding-after-a-loss.md).

The last 131,072 dropped indexes are revoked, and earlier ones only up to a CRL of 165,000 entries (`state.KnownBugLongLossLeavesItsFirstSerialsUnrevoked`).

The second bound covers one renewal storm of 160,000 certificates (`state.LossOfARenewalStormRevokesEverySerial`). Other revocations count towards it, or the
Workload API would omit a CRL that fits with the first bound alone (`state.LongLossCountsEarlierRevocationsTowardsItsLimit`). With serial numbers of four bytes,
that leaves 3,000 later revocations until an agent with a workload socket is unready, and 17,000 until it omits the CRL. From index 2^31 on it is unready at once.

A draft removed the bound, and revoked every index in that test. But 324,000 lost entries, which is one lifetime at 15 certificates a second,
gave a CRL of 7.1 MB. The Workload API omits that, so its workloads would get no revocation at all. 800,000 gave 17.6 MB, which exceeds a replica's
largest reply.

A second draft had the state replace the root after such a loss: it started a rotation, activated the new root at its publication, and retired the old
one with the next batch. In a unit test that ended every lost certificate. It was discarded as worse than the bug:

- Programs of ef92d7e were refused every later certificate.
- The old root stayed trusted without a ceremony, which an abandoned member blocks.
- It ends the kept certificates too, and cannot be undone. Copies of the root, etcd and ACME clients would fail until an operator acts.
- The state does not know the dates of the dropped entries, so it would also do this when the unlisted certificates have expired.

No design meets all constraints. Released agents require that a serial number is the log index, and stock verifiers reject an unexpired certificate
of a trusted root only if a CRL lists it, at 22 bytes each. So one of these must be given up:

| Constraint | Why it stays |
|---|---|
| The size of the CRL | The first draft. A partitioned CRL is no smaller in total, and a verifier that compares only serial numbers ignores a missing partition. |
| Only the admins retire a root | The second draft. |
| The rate of issuance | At most 131,072 entries in a lifetime of 6 hours are 6 a second. |

No command told the operator that a loss was this long. `septet request show` now names the serial numbers that the CRL may omit before the admins sign, and the
submission repeats that as a warning (`cli.RecoveryDescriptionNamesTheSerialsThatTheCRLMayOmit`). That is no fix. The range is an upper bound, since the command does not know the other revocations.

**Closed** by [recovery links](../../recovery-as-a-link.md). A loss that no CRL can list replaces the root (`sim.LossThatNoCRLCanListReplacesTheRoot`). The tests above were deleted with the mechanism.
