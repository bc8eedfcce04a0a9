# Each snapshot chunk proves itself

## Problem

A replica with an empty disk fetches the state from peers, two of which may lie. Other BFT systems have
accepted snapshot fields that no signature covered.

## Options

1. **Stream the leaves and compare roots at the end.** A liar can send leaves without end, and a wrong
   root does not say which source or chunk was bad.
2. **A manifest of chunk hashes.** It needs its own quorum, or a second hash over the state per batch.
3. **A range proof per chunk against the seal.** The trie already proves sets of prefixes for
   resolvers, and any range of keys is at most 510 prefixes.

## Choice

Option 3. Slot, time, age and log size come from the verified head, and everything else is a leaf, so a
snapshot has no field of its own to forge. A bad chunk is refused at once and the transfer continues
from another source at the same cursor.

My first idea was one prefix per chunk. Request and revocation keys share long prefixes, which would
give runs of empty chunks, and a liar could trickle valid ones. A chunk is now a range, and must hold
512 KiB unless it ends a trie.

Encoding and restoring in one thread took 1.8 to 2.4 s for 160,000 instances and 19 s for 1,600,000,
on a busy machine. The restorer hashes every leaf twice, once for the proof and once for its own trie,
and chunks are fetched in sequence. Both could be improved if the larger size matters.

## What fetching from several sources changed

Two rules that looked safe each let one liar spoil a transfer:

- **A minimum chunk size.** Later chunks are requested in advance, by their distance from the cursor. A
  proven chunk with one extra leaf moves the cursor, so the chunks of correct sources no longer fit and
  those sources are excluded. Discarding them without blame would still leave a cursor that no stored
  snapshot can serve. A chunk must now end at the first leaf that reaches 512 KiB, as every encoder's does.
- **Choosing 200 ms after the first offer.** With correct offers delayed by 500 ms in the simulator, a liar's
  old state, which nobody else kept, won every attempt for the 60 s of the test. The 200 ms now start at
  offer f+1. With fewer offers, the choice waits for the remaining replies or the stall timeout.
