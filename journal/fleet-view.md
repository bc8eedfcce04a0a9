# The fleet view

The status page said "Healthy" while an instance was refused its certificate, and nothing central showed why.

## What can be proven

A refusal is not in the log, so no quorum vouches for it. Leases, certificates, endpoints, marks and grants are in the
state, under a cosigned root.

| Option | For | Against |
|---|---|---|
| Log refusals | proven, and kept | a host without any grant could fill the log; a refusal would cost what a certificate does |
| Ask the host's agent | has the exact error | the operator may not reach it, and it may be what has failed |
| **Prove the state, and add the replicas' reports, labelled** | needs only an operator's key; the reports work without a quorum | two members can invent a line, which is then marked as unconfirmed |

`septet instance explain` reads its records through the snapshot chunks that `septet instance list` already verifies, so it needed no new proof.
It reads a bounded number: the instance, its revocation, four incarnations, the host and the groups.

`septet fleet` takes the median of each count, and the rows that more than f members list. It first took
[the whole summary of one member](bugs/commands/one-liar-supplies-fleet-counts.md).

## Counting

| Option | Cost |
|---|---|
| Counters in the state | a rule for every transition, in the executor's serial stage; "overdue" changes with time alone |
| An index beside the state | a second structure to keep through snapshots and recoveries |
| **Scan a pinned view, off the event loop** | 0.2 s for a million instances |

The scan reads the fields of each encoded record in place. The first one decoded every record that might be overdue or matched, and a search then sorted all matches. The benchmark had no such case,
although a controller's host has most instances of a fleet, and the page matters most when every renewal fails. A search now keeps only its page, and the next one starts after a name instead of an offset.

| A million instances | Before, on an overloaded machine | Now, on an idle one |
|---|---|---|
| Summary | 0.29 s | 0.24 s |
| Summary if all are overdue | 4.7 s, 676 MB allocated | 0.77 s, 41 MB |
| Search for an address | 0.59 s | 0.24 s |
| Search for the host of all, without its sort or page | 2.3 s, 554 MB | 0.20 s, none |

These are single runs of `GOMAXPROCS=4 go test ./internal/state -run - -bench FleetScans -benchtime 3x -instances 1000000`; only the allocations compare exactly. A summary is reused for
20 µs per record, which holds a page that reloads itself, or a scraper, to about 2% of a core.

A short certificate counted as overdue late, for three reasons. Its end in log age omits the backdating, which is up to a fifth of it. The age of an idle log does not advance. And its lifetime was estimated from the
lease, which a later `Register` extends. The scan now compares `NotAfter` with the clock, and each replica keeps the age of the log by its size, once a second. A field in the record would
be exact, at the price of a state rule for a report.

Entries from before the replica's start had no sample, so such a certificate still counted late after a `Register`. Reading each doubtful certificate from the log is unbounded. A scan now bisects the gaps between
samples from the log's seals, until an entry is dated within 2 s plus 1/32 of its distance from the present, in at most about 512 reads. A replica that has not yet fetched those entries still counts late.

A certificate is overdue only if a live process holds its instance. Otherwise every certificate from `septet cert issue`, and every
dead host's, would raise the alert.

## Refusals

One ring of the latest refusals was the obvious design. A single host in a retry loop would empty it of everybody else's. So each
signer has its own 16, a repeat replaces its predecessor, and a report takes one of each signer before a second of any.

Wrong guess: that a healthy cluster refuses nothing. Members race to submit the same ceremony steps, so a new cluster showed a warning.
Their refusals are left out, as are the codes that a correct host overcomes by itself.

A relay's load is counted at the replicas, from its heartbeat rows and requests. A relay's own figures are on its `/metrics`, but an untrusted relay should not be the source of the view that finds a bad one.

## Limits as built

| Part | Meaning | Limit |
|---|---|---|
| Hosts | `up` has a process that sends heartbeats, `down` is [marked down](../docs/names.md#dead-hosts), `idle` has no such process | the 100 largest datacenters, and `_other` |
| Overdue | the certificate of a running process has less than a quarter of its lifetime left | all are counted; the 100 that expire first are listed. |
| Refusals | the latest for each instance and request type, of validly signed requests by known keys, for 30 minutes | each replica keeps 16 for each of 4,096 hosts, and lists 200; a restart clears them |
| Relays | the processes whose heartbeats each forwards, and its requests | 2,000 |

The counts of a million instances are up to 20 seconds old, and those of a smaller fleet proportionally less, down to a second.
