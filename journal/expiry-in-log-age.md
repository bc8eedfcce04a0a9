# Expiry uses log age and a lazy heap outside the sealed state

## Problem

Leases, tombstones and tokens must expire at the same entry on every replica, also on one that was
restored from a snapshot, with bounded work per batch. An outage or a clock jump must expire nothing.

## Options

All were weighed on paper; only the last was built.

1. **A timer leaf per record in the trie.** No index to rebuild, but 224 more bytes per instance, and
   a deletion and an insertion per renewal.
2. **A sweep cursor.** No index at all, but a lease is late by up to one sweep, and a short lifetime
   means scanning the whole state several times a second.
3. **A heap in memory, with 40 bytes per record.** A renewal does not touch it. When a timer is due,
   the record decides: if its deadline has moved, the timer is pushed again.

## Choice

Option 3. Records expire in the order of their true deadline and key, whatever stale timers a replica
has. The budget, 2,048 plus two per entry, has two traps:

- Stale timers must not count, since a restored replica has none. So their number is bounded only by
  the renewals of one age step, a lifetime earlier.
- The budget must come from the batch's entries and not from its requests, since an auditor never
  sees the refused ones.

Because every use of an index checks the record, a failed replay has to undo only removals.
`TestRandomHistoriesAreDeterministic` runs a follower that sees no refused request, is restored at
random and suffers failed replays, and requires identical entries.

## Clocks

A revoked serial number leaves the CRL only when both age and wall time have passed its expiry. With
wall time alone, a jump of a year would empty the list, and the return would make those certificates
valid again. From state version 5 a certificate stays revocable by the same rule, and a
[correction](clock-corrections.md) restores what a lasting error has expired.

Revocation records change only in a batch that logs a CRL. Coalescing over a second or so would save
signatures, but then the current CRL could not be derived from the current state.

## The rules as built

The leader dates each batch, and a backup refuses a date that is further than `max_clock_skew` from
its own clock. The batch that raises that parameter is judged by the new value. These dates drive the [log age](../docs/authorization.md#time-and-age), by which everything but certificates and CRLs expires.
To advance it, an idle leader proposes an empty batch as a heartbeat every 10 s, or every tenth of the certificate lifetime if
that is less. Backups check dates in slot order, so a leader cannot move the
time back and count an interval twice.

Nor can it stop the time. Each member extrapolates the log's time at 7/8 of real time, and a leader dates a batch by that if its own clock is earlier.
A backup complains about a date that is more than 2 s and a deadline behind its extrapolation, and refuses it if the batch holds a step of a key ceremony.
Once the clocks of all voters are over twice the skew behind the extrapolation, the leader corrects the log's time. A backup accepts a date up to
its extrapolation while that is at most four times the skew ahead of its clock, and no correction awaits execution.

The log's time can stay ahead of clocks that step back, so replicas accept a transport certificate up to three times
`max_clock_skew` before its start.

## How a batch advances the age

Wall time only dates certificates and CRLs. A batch takes its proposer's time if that is later than
the last seal's, or earlier by more than twice `max_clock_skew`. Otherwise time stands still, which
[leaders must avoid](../docs/protocol.md#time).

Everything else expires in **log age**. Age advances by each forward step of time, but by at most
20 s or a fifth of `certificate_lifetime` per batch, whichever is less. So an outage or a clock jump
brings leases, tokens and requests only that much closer to their expiry. From state version 5 the members
[enforce that across batches](bugs/consensus/log-age-after-a-clock-jump.md).
