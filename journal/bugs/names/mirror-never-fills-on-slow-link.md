# A mirror never filled over a slow link

**Found by** a review of every transfer that grows with the fleet.

**How it showed.** In virtual time, a mirror of 48,000 leaves at 2 Mbit/s was not complete after a minute. An agent needs one for `mirror_names` and for Consul's `catalog/services`.

**Cause.** A page had 32,768 leaves, which are 0.7 to 9 MB, and its hedges shared the link. Each sync timed out.

**Fix.** From state version 5, the mirror asks for [short pages](../../paged-transfers.md#mirrors-and-listings) after such a timeout. The test's 3 MB take 46 s, most of which go to the copies of the first, full page.

**Test.** `TestMirrorFillsOverASlowLink`.
