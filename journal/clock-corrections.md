# A correction of the clocks undoes no revocation

## Problem

The state must forget expired certificates, and all its clocks can be wrong together. Three scripts showed a certificate that verified although it or its host had been revoked:

1. The clocks ran ahead in steps, or stayed ahead for longer than a lifetime. Age and time both passed a revoked certificate, its serial number left the CRL, and the correction made it valid again.
2. A certificate was issued while the clocks were ahead. After the correction the age passed it long before its dates began, and `host revoke` no longer knew it.

No rule for forgetting prevents the first: until the correction, the state's inputs equal those of a cluster with right clocks.

## Decision, from state version 5

- A certificate is forgotten only when the age has passed its lifetime, and the time less the skew its `NotAfter`. Leases and tombstones still end by age. They hand such a certificate to pages
  of the instance and of the holder, whose expiry is postponed.
- Each forgotten certificate goes to a ring of 1,024 pages of 64. A batch that sets the time back or raises `max_clock_skew` revokes those in the ring that its CRL's `thisUpdate` has not passed.
- The ring records the latest `NotAfter` that it has overwritten, at first the time of the raise to version 5, and no CRL starts before that. If a correction sets the time before it, the state withdraws its CRL, and publishes none until the time passes that date or the admins replace the root.
  `septet doctor` and the alert `SeptetRevocationListAgeing` report that. In a run of real processes with a ring of two entries, issuance and an agent's renewals continued, and `root replace` ended it.

| Option, on paper | Why it lost |
|---|---|
| A ring of revoked certificates only | `host revoke` after the correction would omit the host's forgotten ones. |
| Restore forgotten certificates as unrevoked | The ring would need each one's host and instance, and every revocation since. They have had their lifetime in log age, so revoking them loses nothing that was promised. |
| Revoke a future certificate when its age passes, and keep no pages | After a correction of an hour, a large part of the fleet's certificates would pass through the CRL, with a new list in every batch for a lifetime. |
| Keep leases until the time has passed too | An instance of a dead host would be held for as long as the clocks had been wrong. |
| Keep everything for a fixed margin | The state grows with the margin, and a larger offset needs the fallback anyway. |
| Replace the root automatically at an overflow | Only the admins change roots, and every outside trust store needs the new one. |
| Restore only when the time steps back | Built first. [A raise of the skew](bugs/authorization/skew-raise-returns-revoked.md) lets the clocks step back while the time does not. |
| Withhold the CRL whenever its usual `thisUpdate` precedes what the ring has lost | Built first. A raise of the skew then stops the CRLs for certificates that have really expired. A later `thisUpdate` suffices. |

## Cost

- The ring takes about 1 MB. A batch that forgets a certificate rewrites one record of at most 1 KB, and a further one for each 64.
- A million instances forget about 93 certificates a second, so the ring covers 12 minutes, and 10,000 instances 20 hours. A released certificate takes two places. Correcting a larger offset that has
  lasted for over a lifetime leaves the cluster without a CRL for the difference. Its last CRL is of no use then either, since that starts at the wrong time.
- A correction can add 65,536 entries to the CRL, for at most the offset.
- A raise of the skew adds the certificates that have expired within the difference to the CRL, for about that long.
- The ring starts empty at the raise to version 5, so a correction to before that leaves no CRL until then. Version 4 forgot an unrevoked certificate by age alone, so a future one from then stays unrevocable.

## Clocks that all fall behind

A step back beyond the ring also stops the CRLs if the clocks were right before it. No rule can avoid that: the batches are the same as those of a correction, after which
a CRL dated at the new time would omit valid, revoked certificates. The first batch with right clocks has a CRL again (`state.TestCorrectionOfClocksThatFellBehindEndsTheWithholding`).
The refusal and `septet doctor` advised only `root replace`, which would end every certificate for nothing, and now name the clocks first.
