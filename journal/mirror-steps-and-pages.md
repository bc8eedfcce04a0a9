# Mirrors: the changes of each batch, and pages

## Problem

A relay's mirror was a resolver that selected the whole trie. With 1,000,000 instances of 40,000 skewed services the trie has 1.6 million leaves, since an
instance of a large service has two. Three things broke:

- The first sync was one delta of 31 MB and 3.2 million nodes, against limits of 16 MB and 2^20. The relay of `go run ./tools/syncmodel -cost` had no mirror after a minute.
- Each relay has its own base version, so a replica encoded every change for each relay, at 10 to 14 µs. That is 5 cores for 150 relays in a burst.
- A relay held only the heads of its own rounds. The resolvers of a failed relay have other heads, so each needed a full proof of 2 ms, and a consistency proof from a
  replica. A relay fetches 40 of those a second, and a region's hosts arrive with hundreds of distinct heads. I found this by reading, not in a run.

## Options

| Option | Result |
|---|---|
| Add one of 256 prefixes to the selection in each sync | Prototyped: pages of at most 1.1 MB, 5.5 s to verify 1.6 million. It leaves the other two problems, and a page has no bound if one service is huge. |
| Serve all relays at the same heads, 100 ms apart | Not built. Freshness needs a head that covers the attested sizes, so replicas cannot agree on one in advance. |
| Pages of one fixed version, and then its changes | Not built. A fill that takes longer than the version is retained never ends. |
| **The changes of each batch, and pages by key at the newest head** | Chosen. |

## Design

A **step** lists the keys that one batch has deleted, the values that it has set, and the consistency proof from the batch before. Batches are the same on every replica, so the first worker
that needs a step computes it for all mirrors. The mirror applies steps to an ordinary trie, and compares its root with the seal's. A change takes about 40 bytes instead of 13 to 20, because a batch
has too few neighbours to pack against.

A relay commits after each step, so it holds every version that any resolver can have. The intermediate versions need no signature: a resolver names its version by its root. The proofs give the
relay the log's hashes at every batch. It computes each intermediate root from its proof, and keeps the hashes only if the chain ends at the signed head.

A **page** is the 32,768 leaves after the mirror's last key, with the hashes of the subtrees to their right. The mirror skips the changes beyond its last key, and hashes its own right edge together with those
subtrees. Every reply therefore proves all that the mirror holds, under the newest head, and a liar is found at its first wrong page. A short page is invalid unless it is the last, so a liar cannot prolong a fill by small ones.

A mirror that is further behind than a replica's 15 s of versions must fill again. One replica cannot make it do so: that takes the same refusal from f+1.

## Numbers

`go run ./tools/syncmodel -cost -hosts 600`, three runs on an idle 32-core EPYC, with 1.6 million leaves:

| | |
|---|---|
| A fill | 31.3 MB in 50 pages; 0.74 to 0.86 s of a replica, 1.8 to 2.1 s of the relay |
| All seven replicas, for one relay at 2,000 changes a second, with its attestations | 9 to 11 ms a second |

**Filling from other relays** was not built. Restarting 50 relays costs the seven replicas 40 s in all, once, and in a cold restart no relay has a mirror to give. A host's share of 10 MB a second, not the
processor, bounds a fill: about 3 s.

## Other fixed sizes, against that fleet

| Size | The fleet needs | Change |
|---|---|---|
| 2^20 nodes in a delta | 100,000 for all of the largest service | none |
| 50,000 cached endpoints | 50,000 for that service alone, which each sync would have evicted | the largest name does not count |
| Two workers for replies | one for each core of a relay | a relay has that many |
| 2^19 changes in a mirror's reply | 40,000 a second in a burst | new; beyond it the mirror fills again |
| 4 million stored selectors, 65,536 pending syncs | 1 million and 5,000 on a relay of two cores | none |

## The rules as built

Each run verifies and adds what is new, so run it from a timer. The directory has the
[paths of the log listener](../docs/formats.md#http-api), and any static web server can serve it. It is complete
at every instant, refuses a head that contradicts its own, and never prunes. It checks hashes and
signatures only; `septet audit --once --skip-members --log /srv/septet-log` replays it. `--repair` verifies the older files too
and replaces damaged ones. A damaged bundle that every source has pruned is renamed to `*.damaged`, and the
mirror then starts after it. If a source that may have a missing bundle is down, the run stores the rest and exits with 4, and later
runs ask for that bundle again. `log get` and `log prove` then also exit with 4. During a run, `snapshot.next` holds the snapshot for the new head.
A mirror that does not start at entry 0 keeps its earliest snapshot as `snapshot.first`, for auditors, and the partial bundle before a gap as `<bundle>.last`.

A run exits with 4 unless five members attest that it got the latest head. It stores what the sources serve all the
same, so it works during an outage. `--skip-members` omits that check, as a mirror of a mirror must.
