# Checking the promises from the clients' records

## Problem

The client, the agent, the auditor and the replica all verify through one package. That is good design,
but a wrong quorum or a wrong encoding there is then accepted by every test that uses it. The promises
needed a judge that shares no code with the system, written by someone who had not read that code.

## What is promised

Septet makes five promises: a certificate has a 5-of-7 head and keeps its index; heads are prefixes of
each other; a lookup is at most 5 s behind or refuses; keys rotate only through the log and a cold
restart adds nothing outside it; and no write succeeds without a quorum. The manual adds that two faulty
replicas make no call fail, that a view change refuses no lookup, that answers are complete, that the TTL
is within the 5 s, that stale data is given only on request, and that restarts are unattended.
`docs/chaos.md` maps these to eleven checks.

## Decisions

None of the rejected options was built. They were rejected by reasoning, and only the numbers given
here were measured.

| Question | Rejected | Chosen |
|---|---|---|
| Checker | A general linearizability search. The receipts already give the order, so there is nothing to search. | Replay the final log, and compare each head, receipt and answer with it. |
| Staleness | The seal's time, which a lying leader chooses. | The first time at which any client held a larger head. Adding the TTL makes every lookup test the bound, not only those during a fault. |
| When calls may fail | A grace period after every fault, which would hide refusals during a view change. | Never with two faults. Otherwise only until 5 s after a probe write commits and the replicas serve. |
| Overload | Longer timeouts. | Record late timers and fsyncs, and print them beside a violation. They excuse nothing. |
| Partitions | A proxy for each pair, through peer hints: replicas prefer the logged address, so this would test the fallback path. Reading `/proc/net/tcp`, which had 50,462 lines on this machine. | One proxy at each logged address, and one `sock_diag` query to find the process that dialled. This needs Linux. |
| Recorders | Goroutines of the runner. | Processes, which can be partitioned and paused separately, and are the same program as on a real fleet. |

## What went wrong

- **The first workload hid lease expiry.** It wrote its instances in turn, so leases hardly ever lapsed.
  Three seeds passed, and two records also passed checkers with deliberately different expiry rules,
  which showed that the rules were untested. With a skewed choice of instance, the next two seeds failed:
  in seed 4, three seals had a name root that the replay did not give.
- **The cause was a gap in the manual.** I had guessed that a lease lapses when the age reaches its end.
  It lapses when the age exceeds it. With that rule both records pass. No record decided whether expiry
  comes before or after a slot's requests, so after the checker was finished I read those lines of the
  state machine. The guess, after, was right.
- `docs/formats.md` also did not say where an endpoint's datacenter comes from, when a member's endpoint
  changes, which epoch signs a text checkpoint, or which entries explain a new membership. It does now.
  Everything else decoded and verified on the first run, the name trie included.
- **Forks without the log.** Comparing the subtrees in seal proofs missed both test forks between heads of
  adjacent sizes, until the subtrees that the seal itself completes were added. It remains incomplete.
- A client that was paused on purpose reported a machine stall of 9 s. Such stalls are now discarded.

## Results

`septet-fleet chaos --seed N --duration 110s` for N from 1 to 13, on a 32-core machine whose load average
was between 25 and 400. The system changed between runs, and seeds 1 to 3 had the milder first scenarios.

| Measure | Result |
|---|---|
| Faults and key changes, outages, epochs | 708, 26, 129 |
| Certificates, name changes, lookups | 18,469, 18,594, 200,044 |
| Violations by the system | 0 |
| Largest staleness; with the TTL | 4.891 s; 4.898 s |
| Slowest write with at most two faults | 2.5 s |
| Slowest recovery after an outage or churn | 3.4 s |
| Machine stalls | 0 |

A separate record that spanned a member replacement, an address change, an instance revocation and a
change of the certificate lifetime also passed.

To show that a live run can fail, two bugs were put into a copy of the system, one at a time:

| Bug | Scenario | Violated |
|---|---|---|
| Resolvers answer for one second longer | `minority-partition` | `freshness`, in all 2,596 lookups |
| The quorum is four | `quorum-loss` | `quorum-heads`, `key-changes`, `no-quorum` |

Thirteen runs of two minutes sample few interleavings. They show that the real processes, sockets and
clients keep the promises under ordinary faults; rare orderings are the simulator's job.

## Second check, after the speed work

I wrote none of that work. I read its changes since a815bd7, compared the promises with the checks
again, and ran new seeds.

### What the review found

| Finding | Evidence | Fix |
|---|---|---|
| One replica that slowly raised its delay to 1.3 s stayed ahead of the hedge. Its resolvers inferred congestion and refused all but 3 names. | `names.TwoFaultyReplicasCannotFakeCongestion`: 12 of 15 cases failed, and none at a815bd7 | 934af41 |
| A dial that was declined only for the handshake quota, which any client can exhaust, counted as a slow member. | With two erratic liars, 120 of 300 runs refused a lookup; 0 after the fix | 23210c4 |
| A relay panicked if a timer fired before the scheduler's clock had reached its time. | `names.RelayToleratesEarlyTimers` | cc935c4 |
| One enrolled host could fill a relay's proof fetches with invented heads, and so send all its resolvers to the replicas. | `names.FalseHeadsDoNotDisplaceOtherResolvers` | cc935c4 |

All four cost availability. None gave a wrong answer. No existing test showed the first, because no liar sent
correct replies late.

I expected the new field arithmetic to be the weak point, and it was not. 1.5 million pairs of elements with extreme
limbs agreed with `math/big` on each of the library's three back ends (ADX, plain amd64, pure Go). By reading, I found
no nonce reuse, no skipped check in the audit pipeline and no stale entry in the state's caches. No changed test
is less strict, except that the index of a host's instances may now hold twice its leases, as designed.

One suspicion is unproven. Ed25519 is deterministic, so a recovered member's new view change equals its lost one if both
are for the same view and checkpoint and hold no prepared slot. The old NewView would then end its abstention. That needs
three lost disks, and no checkpoint since the view began.

### Gaps in the check

| Promise | Before | Now |
|---|---|---|
| Signed data stays readable without a quorum | reads were counted, and a failed one passed | the check `outage-reads` |
| Two liars make no lookup fail | no behaviour delayed a correct reply | the behaviour `slow-names`; it changes the faults that each seed draws |
| A relay cannot change or age an answer | no recorder used one | one separate record, below; `chaos` still starts no relay |
| Replicas renew ahead of a storm; their own certificates are logged | not seen by a recorder | unchanged; `test/renewal` and `test/restart` hold them |

### Runs

`septet-fleet chaos --seed N --duration 110s`, each on 4 to 6 cores of a machine whose load average reached 110.
The scenario runs use `--scenario liars,cold-restart,liars,quorum-loss,minority-partition,liars,cold-restart` instead.

| Commit | Seeds | Result |
|---|---|---|
| 2a4f855 and the new check | 500, with `quorum-loss` four times | pass |
| 34f0efc | 501 to 503 | pass |
| 4664413 | 504, with `--writes-per-second 600` | pass |
| aeb893c | 505 to 507, 509 to 511 | pass |
| 98dabfb | 520 to 524; scenario run 526 | pass |
| 98dabfb | 525 | **4 lookups violated `availability`** |
| c060bf0 | 530 to 535; scenario run 536; 525 again | pass |

The eight runs at c060bf0 had 472 faults and key changes, 10,919 certificates and 121,374 answered lookups. The largest
staleness was 4.885 s, and 4.895 s with the TTL. The slowest write with at most two faults took 7.0 s.

On both commits a separate record passed `check`: 100 s on `septet dev`, one recorder behind a relay and one not, while
two replicas, the relay, and then three replicas were paused, and the relay was killed and restarted.

**Seed 525.** The leader filled its batches with badly signed requests. For 2 s every resolver's sync went unanswered; the
likely cause is their verification, by seven replicas on four cores, but I took no profile. Two resolvers read that one slow
reply as congestion, halved their 8 names, and refused evicted ones until a refresh was fast again. Shedding cannot
shorten a stall, so c060bf0 shrinks the cache only on a second slow reply in a row, or after a timeout.
`names.OneStallOfAllReplicasShedsNoName` fails without it. That seed 525 now passes is weaker evidence, since a seed does not fix the timing.

Two things remain. A stall that spans two syncs still sheds names. And the fix makes shedding under real congestion start
one sync later, which only the unit tests have measured.

## Third check, after the first release

The changes since the released 216e464 were early hedges, renewed backlog reports, the view mark, a stall rule, the repair
of snapshots, and congestion control for syncs. I wrote none of them.

### New promises

| Promise | Checked by |
|---|---|
| Released and new replicas, clients, relays and directories work together | the upgrade runs below |
| A faulty relay or host gets no lookup refused, and neither does one server's claim of congestion | the stalled relay below; the claim only by reading |
| A discarded request is served elsewhere early, and hedges add nothing to a storm | `availability` in `chaos`; one storm with two liars, below |
| A slow, muted or withholding leader is replaced | `availability`; the times in the manual were not measured |
| A damaged file is never served, and is repaired | the second upgrade run, for snapshots and evidence |
| A recovered member does not vote twice in a view; a shortened retention stops no auditor | reading and the authors' tests; `chaos` makes no admin recovery |

### A fault: one relay could get lookups refused

A replica measured congestion by sampling its writes by bytes, and while congested it refused the resolvers that fell back
from a relay. So a relay that asked for the whole trie and read no reply supplied nearly every sample, and seven idle replicas
refused exactly the resolvers that it had failed. I found it by reading, and showed it on `septet dev` with 3,000 endpoints: one
enrolled host sent each replica 10 mirror syncs a second without reading, and a recorder's only relay was down.

| Commit | Refused lookups, 15 s | With two `slow-names` liars, 30 s |
|---|---|---|
| 216e464 | 0 of 856 | 0 of 1,733 |
| e468457 | **475 of 922** | **1,122 of 1,736** |
| aba66f8, the fix | 0 of 919 | 0 of 1,613 |
| 9d0b978 | 0 of 876 | 0 of 1,638 |

Every chaos run passed on the faulty code, because `chaos` starts no relay. That gap remains.

I expected the false signal to get a recorder without relays refused too, through declined hedges. It had no refusal.
Since the fix, congestion takes late samples from nine keys, so I also tried 16 such hosts and a paused relay, with and without
two silent replicas. No lookup was refused, but I did not confirm that the replicas became congested. By reading, a congested
replica still declines a new connection from a resolver whose relay is silent.

### Upgrade from 216e464

Both runs passed at e468457 and at 9d0b978; the figures are from the latter.

| Run | Result |
|---|---|
| Rolling upgrade with one downgrade and two pauses. Released and new recorders, each also behind the other version's relay; both versions' storms against released, mixed and new replicas; a new agent on the released directory | 2,890 writes and 16,945 lookups without a failure; no peer fault, evidence or damaged file. The released auditor and mirror directories continued. |
| The same upgrade of a pruned log with snapshots and a liar's evidence. With two replicas upgraded, one had all its snapshots and evidence damaged | 7,593 writes and 11,959 lookups without a failure; the snapshot came from the other new replica; both versions' auditors accepted the repaired log |

A released replica logs a new one's repair request as an invalid message, and counted three in 28 s. It mutes a peer only
at 100 in 100 ms. One of the two damaged evidence files was still unrepaired after 50 s, which looked like a fault. A scrub pass
asks for one file and took about 25 s here; after a restart the file was repaired in 23 s. The first attempt at the second run
did not stop its liar, because `septet-fleet liar` writes no `pid_file`, so it upgraded six replicas beside a liar, and passed too.

### Runs

`septet-fleet chaos --seed N --duration 110s`, each on 4 or 5 cores, at a load average of 27 to 57. No run failed or was repeated.

| Commit | Seeds | Result |
|---|---|---|
| e468457 | 600 to 602 | pass |
| b60c16b | 603, 605; 604 with `--writes-per-second 600` | pass |
| aba66f8 | 606; 608 with 300 writes a second; 607 with `--scenario liars,disk-loss,liars,cold-restart,disk-loss,churn` | pass |
| 9d0b978 | 610 to 619, 623; 620 and 622 with 600 writes a second; 621 with `--scenario liars,cold-restart,liars,quorum-loss,minority-partition,liars,disk-loss` | pass |

The 14 runs at 9d0b978 had 853 faults and key changes, 27 outages, 51,977 certificates and 212,746 answered lookups. The largest
staleness was 4.885 s, and 4.891 s with the TTL. The slowest write with at most two faults took 4.2 s, in seed 614, while one
liar had `invalid-batches` and the other `no-votes`. The second check's record behind a relay passed again, and the simulator
passed 5,064 seeds from 5,000,000.

With two liars that discard requests and lead slowly, 12,000 requests from 40 hosts took 6.1 s at aba66f8 and 15.3 s at 216e464.
From one host they took 5.6 s with 4,865 hedges, and 5.7 s with none. These are single runs, and no request failed.

### Changed tests

- be39548 makes the simulator's client count refusals by code, as the production client does. It relaxes no invariant.
- b3bb949 damages more files in `TestFlippedBitInEachStoredFileIsRepaired`, but its log is now pruned, so torchwood no longer
  reads it. Any change to the damaged hash file then passed as a repair. The test now compares the served tile with the original.
