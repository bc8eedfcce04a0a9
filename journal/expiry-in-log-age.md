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
valid again. For the same reason a certificate stays revocable by age. One gap remains: a certificate
issued during the jump is dated a year ahead, and is revocable for only one lifetime of age.

Revocation records change only in a batch that logs a CRL. Coalescing over a second or so would save
signatures, but then the current CRL could not be derived from the current state.
