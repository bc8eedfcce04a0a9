# Long replies move in pages

## Problem

A reply was one frame, of at most 16 MiB. A CRL of 2.2 MB never reached a host at 2 Mbit/s: its fetch was hedged to ten servers, which shared
the link, and a connection closed after 10 s without a whole frame. Meanwhile the syncs waited behind it. A lost region's 333,000 moved instances put up to
a million entries on the CRL, or 22 MB, which no new host could fetch at all.

## Decision

The receiver pulls one page at a time, and each page is cut from the server's current version. So a server keeps nothing for a transfer, its send queue holds one page for each host,
and a sync waits behind at most one page. `protocol.PageLength` doubles or halves the page, between 32 KiB and 1 MiB, until it takes 250 to 500 ms.

A server learns from the handshake whether a client knows pages, and a client asks for a page only where a server has offered that. So neither side sends what 717bba9d rejects, and nothing waits for the raise.

### CRLs

A list or patch of over 64 KiB is answered with `LongRevocationList`. The host then asks for ranges of serial numbers, as changes since its base if the server retains those. The pages may be of
different lists. That is harmless, because [patches are idempotent](revocation-changes.md): the host repeats its first call with the number of the oldest page as its base, and verifies that reply as ever.
If the list changes meanwhile, the host brings its earlier pages up to date every 5 s, so a download may last longer than the server retains changes.

No page can be verified, so arriving bytes must not stop the hedges: a liar would send a byte a second. The call hedges as before, and each server has its own download. One that has measured a page
pauses for another that has had a page within 1.5 s, is at least half as fast, and is either ahead and at most a quarter longer, or over a fifth shorter. So a liar has precedence for at most 1.25 times the list's length, at half the speed.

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
| 16.8 MB, virtual time | refused | 86 s, 17.0 MB, with at most 0.4 s of queue |
| 2.2 MB, with all connections reset every 4 s | | 13 s |
