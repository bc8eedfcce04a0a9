# A request timed out although a fallback address was connected

**Found by** an independent tester of restores after address changes.

**Symptom.** The mirror preceded the moves of all members, and the former addresses dropped packets. `member set-address` reported no quorum while `status` showed seven serving members.

**Cause.** The poll before a request connects the fallback addresses, so `areDialsUnanswered` was false and they ranked after all seven logged ones. A request hedges
every 5 s, and a read at doubling intervals, so neither reached them within 8 s.

**Fix.** A call that is not urgent, and whose f+1 or more attempts have all awaited their dials for a second, gets an optional attempt at a connected fallback address.

**Cost.** One more copy of such a call for each connected fallback address at most, and no dial. Syncs and clients without such a connection are unchanged.

**Test.** `calling.TestCallUsesAConnectedFallbackOnlyIfItsDialsAreUnanswered`.
