# A lying replica could lengthen every round of a relay to 0.7 s

**Found by.** Reading which inputs of a hedge delay a liar controls. It was never released.

**How it showed.** A primary that answered each sync a little later than the last was never overtaken. A name change then took up to 2.5 s to reach the relay's hosts.

**Cause.** A relay hedged after twice its last latency, which the liar chose.

**Fix.** The delay is at most 200 ms, and 50 µs for each entry by which the last sync has extended the log. A constant would triple the bytes of a burst.

**What remains.** Two liars can hold a round for 0.4 s and the latency of a correct replica.

**Test.** `TestSlowLiarsDoNotHoldTheRoundsOfARelay` in `internal/names`.
