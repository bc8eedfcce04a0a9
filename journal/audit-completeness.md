# When an audit or a mirror is complete

## Problem

Tests showed the auditor exiting with 0 on logs that it had not checked. The causes were of one kind: whatever it
could not interpret became a warning.

| Case | What it concluded |
|---|---|
| The source stops at a boundary and omits the link | The members' heads were replaced by that boundary, and so were "consistent". |
| No member answers | Seven warnings and a success. |
| Colluders rotate their keys on a fork | A receipt of the fork had two known cosigners, the two correct members, whom it accused. |
| Colluders forge a retention of 10 s and prune | The snapshot was older than the retention that it stated itself. |
| The source withholds the last bundle once | The alert belonged to the failed pass, and the next pass had none. |

With two sources, one liar also won. It padded a partial tile, whose extra bytes no root covers, named a false first
index, which the correct source's snapshot then had to meet, or served an empty checkpoint first.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Is this head the latest? | Count members that return a head; authenticate them by TLS; a name sync; one attestation from each | Attestations, checked by the resolvers' `VerifyFreshness`. A head can be replayed by anyone. An authenticated member may be a learner with an old disk, or have cosigned a head whose commit it missed. A sync needs an enrolled key. |
| A mirror without a quorum | Refuse; warn; store and exit with 4 | The last. An outage is when a backup matters most, and a timer reads only the exit code. |
| A checkpoint with unknown signers | A warning; a fork; incomplete | A fork if it has the origin signature, which outlasts rotations, or more than f known cosigners. Otherwise incomplete, with no accusation. Only a file whose every signature is by at most f known members is dismissed. |
| Which retention excuses a gap? | The snapshot's; the last one replayed; the genesis's; a flag with a duration | The genesis's, and only before the first complete replay. Colluders can forge ages as well as parameters, so no retention helps a resumed auditor. The flag names an index, so one left in a unit file excuses no later gap. |
| After such a gap | Skip and keep failing; stop | Stop. It needs no further state, and a mirror can still close the gap. The cost is that alerts wait for the operator. |
| The first index | The smallest claim; each source's own; none | None. The mirror copies newest first until no source has a bundle. The auditor takes the oldest snapshot, one per source, or a liar could lead it through every old head. |
| Which source next? | The last that answered; the fastest last time; the least total time | The least total time. Under the first, a liar that answers just within the timeout keeps every request. Under the second, it does so after one timeout of the correct source. |

Listing snapshots reads only their first 8 KiB. That also spares a mirror the download and the restore of an unchanged one.

A new auditor still cannot tell an old snapshot from one that five colluders have backdated. A source that trickles a
snapshot delays a run by up to ten minutes.

## Random lying sources

One to three liars mix old heads, chains and snapshots, and pad, truncate, flip, delay or withhold responses. The clock
is that of `testing/synctest`, so timeouts cost nothing. 5,000 seeds of the auditor and 3,000 of the mirror pass:

    go test ./internal/log/audit -run RandomlyLying -seeds 5000
    go test ./internal/log/mirror -run RandomlyLying -seeds 3000

`test/mutation` removes the attestation check and the length check, and the default seeds find both. The liars hold no
keys, so the two cases with colluders have tests of their own.

One mistake: once an origin signature sufficed for a fork, the evidence for a continued epoch was built under the chain
that lacks the other head's keys, and named nobody. An existing test caught that.

## Outside verifiers

`log prove` and `log checkpoint` printed the latest committed head, which gets its origin signature only later. They
now wait for the published one. A replica does not sign on demand for this call, since it is anonymous.

zlint found that a CRL's revocation times lay after its `thisUpdate`, which is backdated by the clock skew. State
version 2 backdates both. It also warns that leaves lack a subject key identifier; no path is built through a leaf, so that stays.

`sumdb/note` and `transparency-dev/formats` now write notes and proofs. The parsers stay: the libraries' accept no
blank lines or byte order mark, and their errors name no line.
