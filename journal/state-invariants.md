# One check of the state's invariants

## Problem

An endpoint is in an instance, a registration, an incarnation, a queue, its host's counters, the name trie, an index and a cache. A review counted 43 loads that ignore an absent record.
If two copies disagreed, every replica and auditor would derive the same wrong answer. Two test helpers compared some of them, in a few tests of `internal/state` only.

## Decision

`Machine.CheckInvariants` compares the records with each other, derives every leaf of the name trie and the CRL from them, rebuilds the indexes as a restore does, and compares each cached record with the stored one.

| Caller | When |
|---|---|
| The harness of `internal/state` | after each batch of a state with up to 300 leaves, and in the random histories on a restored follower too |
| The simulator | on each replica's own machine in turn, whenever the log has grown by a quarter of the leaves |
| A chaos run | at the same spacing, on a replay of the final log |

| Option | Why it lost |
|---|---|
| Assert in production | The check reads the whole state, and a failed assertion would stop all replicas at the same entry. |
| Make each load fail on absence | That also stops all replicas, and misses counters, leaves and caches. |

The name leaves are derived by the functions that execution uses, so the check finds a missed update and not a wrong rule. The history checker's independent model covers the rules.
It does not check the counters of state version 3's senders, tokens or allowances.

`TestCheckInvariantsFindsEachKindOfDamage` damages a state in 13 ways.
