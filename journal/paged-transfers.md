# Long replies move in pages

## Problem

A reply was one frame, of at most 16 MiB. A CRL of 2.2 MB never reached a host at 2 Mbit/s: its fetch was hedged to ten servers, which shared
the link, and a connection closed after 10 s without a whole frame. Meanwhile the syncs waited behind it. A lost region's 333,000 moved instances put up to
a million entries on the CRL, or 22 MB, which no new host could fetch at all.

## Decision

The receiver pulls one page at a time, and each page is cut from the server's current version. So a server keeps nothing for a transfer, its send queue holds one page for each host,
and a sync waits behind at most one page. `protocol.PageLength` doubles or halves the page, between 32 KiB and 1 MiB, until it takes 250 to 500 ms.

A server learns from the handshake whether a client knows pages, and a client asks for a page only where a server has offered that. So neither side sends what 717bba9d rejects. Only short pages of
mirrors and listings wait for state version 5: a mirror must ask for them unprompted, and a relay passes one listing to hosts of either release.

### CRLs

A list or patch of over 64 KiB is answered with `LongRevocationList`. The host then asks for ranges of serial numbers, as changes since its base if the server retains those. The pages may be of
different lists. That is harmless, because [patches are idempotent](revocation-changes.md): the host repeats its first call with the number of the oldest page as its base, and verifies that reply as ever.
If the list changes meanwhile, the host brings its earlier pages up to date every 5 s, so a download may last longer than the server retains changes.

No page can be verified, so arriving bytes must not stop the hedges: a liar would send a byte a second. The call hedges as before, and each server has its own download. One whose pages have stopped growing
pauses for another that has had a page within 1.5 s, is at least half as fast, and is either ahead and at most a quarter longer, or over a fifth shorter. So a liar has precedence for at most 1.25 times the list's length, at half the speed.
That [counts all its attempts, and only its recent speed](bugs/roots/liars-hold-crl-download.md).

An interrupted download continues at any server. If that mixture fails, nobody is blamed, and each server continues only its own pages until a list verifies.

| Option | Why it lost |
|---|---|
| Arriving bytes postpone hedges and timeouts | A liar holds the call for as long as it likes. Syncs still wait for the whole frame, and the limit of 16 MiB stays. |
| Byte ranges of one encoded reply | A server must retain each version that any host has begun, and the list changes every second. Signatures differ between servers, so no other could continue. |
| Pages that verify by themselves | The log has one SHA-256 of the list. A Merkle root would be a new rule of the state, and would pin a version too. |

**Costs.** A long reply takes two more round trips, and five while the page grows to 1 MiB. A liar can make a host hold 128 MiB of unverified entries, where it was 16. That is also the limit of a CRL, about 6 million entries.

**Wrong guesses.** I first let pages extend a fetch for only a minute, and let each server continue only its own pages. The next fetch starts at another server, so 17 MB had not arrived after 107 s. And two liars with endless pages kept
two thirds of the link, until a download also paused for a shorter one. With a factor of 2 on the length they still took over 53 s.

| At 2 Mbit/s | Before | Now |
|---|---|---|
| 2.2 MB, real processes | missing after 200 s and 50 MB | 10 s, 2.5 MB |
| 16.8 MB, virtual time | refused | 89 s, 18.3 MB, with at most 0.5 s of queue |
| 2.2 MB, with all connections reset every 4 s | | 13 s |

### Names

The selectors of a sync are prefixes, so a large name needs no new kind of proof. The resolver holds its sample, which proves the number of leaves, and a growing range of its keys. That range takes at most 16 selectors.
Each sync verifies the new page and keeps the earlier ones current, at any server. The last one replaces the ranges with the whole name.

A resolver does not know the size of a name before its first reply. So a server whose delta would exceed 256 KiB selects only the samples of the added names, and says so. It may not once the resolver holds a sample, so a liar
gains one sync. If replicas of 717bba9d refuse a reply for its length, the resolver asks for samples first for 10 minutes.

Without a base, a reply holds the whole selection. After 15 s without a sync, a resolver therefore restarts with 128 KiB of its names, unless the replicas have been refusing for lack of a quorum, whose head stays. [A selection of up to 512 KiB is first tried whole.](bugs/names/restart-loads-slow-server.md) The number of names that one sync
adds then grows from 8 to 255, and halves after a long and slow reply.

| Option | Why it lost |
|---|---|
| Always ask for the sample first | Each first lookup of all endpoints, and so each Consul read, would take two syncs. |
| Refuse a long reply, and let the resolver divide it | A refusal cannot be verified, so each large name would send its host to the replicas. |
| Evict the 256 largest names after a pause | 4,000 small names still take 2.6 MB, or 10 s at 2 Mbit/s. |

**Costs.** A name of over 256 KiB takes at least five syncs, and comes at 5 MB a second at most. A resolver that was away for 15 s loses most of a long cache.

**Wrong guesses.** On real processes behind relays, 9 MB had not arrived after 75 s and 19 MB: a lookup that has waited for 2 s sends each sync to the replicas too. Lookups that wait for pages no longer do.
I also expected deferral to bound every reply. But 255 small names are their own samples, and took 640 kB. Hence the limit on their number.

### Mirrors and listings

Both had pages of a fixed count, so that a liar cannot prolong them: 32,768 leaves are 0.7 to 9 MB, and 512 registrations up to 4 MB. A page may now also end at a length, which its receiver checks. A listing's is 128 KiB. A mirror asks for
short pages only after a fill has timed out, since a liar can fill it 20 times more slowly with them. Relays never do.

### What else grows

| Transfer | Bound |
|---|---|
| The CRL of an RSA root | Only its signature travels. |
| A relay's send queues | 64 KiB for each host at first. A page grows only while it arrives within 250 ms. |
| Epoch chain, state snapshot | 64 links, or one chunk, in a reply |
| Receipts and consistency proofs | logarithmic in the log |
| The changes to a mirror or to cached names in one sync | Not divided. A link that is slower than the changes cannot follow them. |

## Speed

`septet-fleet large --hosts 10000 --instances 100000 --resolvers 10000 --relays 6 --duration 8s churn` on 32 cores, alternating 652d57dce and 6cfcb9cf1:

| | Before | Now |
|---|---|---|
| All caches are filled after, s | 9.4, 5.6, 6.0 | 5.5, 4.8, 6.2 |
| Refused lookups, of 1.6 million | 0, 0, 0 | 0, 0, 0 |
| Resolvers for each core of a relay | 4,006 (the generator lagged), 3,657, 3,563 | 3,497, 3,501, 3,610 |
| `BenchmarkLookup`, ns | 161, 170, 165 | 182, 161, 187 |

So 10,000 resolvers do not show the refusals that [100,000 had](sync-overload.md) after filling their caches. That size was not run again.
