# The fleet view

The status page said "Healthy" while an instance was refused its certificate, and nothing central showed why.

## What can be proven

A refusal is not in the log, so no quorum vouches for it. Leases, certificates, endpoints, marks and grants are in the
state, under a cosigned root.

| Option | For | Against |
|---|---|---|
| Log refusals | proven, and kept | a host without any grant could fill the log; a refusal would cost what a certificate does |
| Ask the host's agent | has the exact error | the operator may not reach it, and it may be what has failed |
| **Prove the state, and add the replicas' reports, labelled** | needs only an operator's key; the reports work without a quorum | two members can invent or hide a line |

`septet instance explain` reads its records through the snapshot chunks that `septet instance list` already verifies, so it needed no new proof.
It reads a bounded number: the instance, its revocation, four incarnations, the host and the groups.

`septet fleet` takes the counts of the member with the median log size. A liar can report that size too, so the output names its source.
A median of each count would need no trust, but honest members scan different states, and lists have no median.

## Counting

| Option | Cost |
|---|---|
| Counters in the state | a rule for every transition, in the executor's serial stage; "overdue" changes with time alone |
| An index beside the state | a second structure to keep through snapshots and recoveries |
| **Scan a pinned view, off the event loop** | 0.2 s for a million instances |

The scan reads two fields of each encoded record, and decodes only those that may be overdue. A search by address takes 0.3 s.
Both are from `go test ./internal/state -run - -bench FleetScans -instances 1000000`, on a loaded machine. A summary is reused for
20 µs per record, which holds a page that reloads itself, or a scraper, to about 2% of a core.

A certificate is overdue only if a live process holds its instance. Otherwise every certificate from `septet cert issue`, and every
dead host's, would raise the alert.

## Refusals

One ring of the latest refusals was the obvious design. A single host in a retry loop would empty it of everybody else's. So each
signer has its own 16, a repeat replaces its predecessor, and a report takes one of each signer before a second of any.

Wrong guess: that a healthy cluster refuses nothing. Members race to submit the same ceremony steps, so a new cluster showed a warning.
Their refusals are left out, as are the codes that a correct host overcomes by itself.

A relay's load is counted at the replicas, from its heartbeat rows and requests. A relay's own figures are on its `/metrics`, but an untrusted relay should not be the source of the view that finds a bad one.
