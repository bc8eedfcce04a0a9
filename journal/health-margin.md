# One definition of the margin

## Problem

"N more may fail" was computed in four places, each from who votes or serves. All were wrong together:

- After three members were restored from before a resharing the CA key was lost, and status said "1 more may fail".
- With fsync blocked on two replicas for 60 s, both were ready and the margin was 2.
- A deleted WAL or `keys/secrets` went unreported until the restart that it broke.

## The definition

Each replica derives a set of impairments and announces it to its peers. The margin is the number of
members with none, less the quorum.

A margin per capability, with the minimum reported, is less conservative: one member without shares and another
without a WAL would give 1, not 0. But destroy a third and restart the second, and four signers remain until it has rejoined.
One count needs no argument about combinations. Its price is that a negative margin no longer means an
outage, so `CanServe` is separate.

`safe-to-stop` compared each member's size with the previous survey's head. A single survey cannot do that under load, so
the member now reports that it lacks a head that it has known of for two to three seconds.

## Faults between two members

The first list held only properties of one member, and missed two relations. In the simulator, with two clocks 60 s ahead
the margin was 2, and one crash stopped issuance. With one link cut the margin was 2, and two crashes stopped it.

| Option | Why it lost or won |
|---|---|
| A clock is wrong beyond the maximum skew from the median | Clocks at -20 s and +20 s pass, and refuse each other's batches |
| Beyond half of it | Three clocks 20 s ahead would report no quorum, although all seven agree on every batch |
| **Beyond half from the median, and beyond the maximum from some member** | Any two healthy members accept each other, and a liar cannot impair a clock near the median |
| A link is down if one end says so | One liar could take any correct member out of the count |
| Impair both ends of a link that both report | One cut would cost 2, although six members still hear each other |
| **Count the largest set without such a link** | Exact. The search branches only at a link that is down |

## Finding disk faults

| Option | Why it lost or won |
|---|---|
| Time the WAL's and the log's writes in their components | Misses every other file, and each new writer must remember it |
| A probe file, synced each second | An fsync a second beside the WAL's, and it misses a fault of one file |
| **Wrap `disk.FS`** | Sees every write in progress and every open file, with no I/O on the write path |

An idle cluster writes every 10 s, so a blocked disk shows within 13 s. The wrapper cannot see that the key
directory has become unwritable: its next write is the view mark, just after a leader has failed. That
directory alone gets a probe, every 10 s.

A blocked disk does not make a replica refuse requests. One slow fsync of a large snapshot on all replicas
would then be an outage.

Deleted secrets are stored again from memory, since no peer has them. A deleted WAL is only reported: a
restart makes the member rejoin as a learner, which `safe-to-stop` can gate.

## A full disk

The process used to exit. It now keeps the stopped node for reads, and takes the normal start path once a 16 MiB
probe succeeds. Resuming the same node was rejected, because after a failed fsync it cannot know what is durable.
Other errors still end the process: a failing device may not read correctly either.

## A pending membership

Two members were being replaced. One new member acknowledged and failed, and the other was down. The margin was 2, and two
current members failed. The second new member then returned and activated a membership of which four of seven ran.

Counting the pending membership in the margin would report this and not prevent it. Instead, a recipient posts a ceremony
step only while it hears a quorum of the pending membership. A liar that withholds the last acknowledgement can still choose
the moment, and so can a failure within the 3 s in which a silent peer counts as responsive.

That rule first counted every running member. Two new members whose data directories had been emptied then activated a
membership with four voters, after one failure at a margin of 2. They could vote only after rotations, which need five.
A member now announces that it has lost its votes, and is then not counted.
