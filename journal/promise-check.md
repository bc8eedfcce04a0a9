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
`docs/chaos.md` maps these to ten checks.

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
