# A delta made a resolver panic

**Found by.** Reading the rewritten codec for each shortcut that it takes over the released one. It was never released.

**How it showed.** `index out of range [43] with length 33` in `storedNode.getDepth`, which ends an agent or a Go program. A correct server sends such a delta if one sync
adds a name, the resolver holds an absent one, and a new service branches one bit above the node that proves the absence. The decoder fails before it checks the root, so a lying
replica or relay can invent that service. Where the pruned node is not the last of its array, the decoder reads the next one's bytes instead.

**Cause.** `needsEntry` skips the selectors' comparison with a node whose parent determines its whole prefix. `splitBase` passed it the depth of the parent in the new version, but the cursor
of a base node comes from its parent in the base, which may be higher. The absent selector then stayed in the cursor, and made a pruned child count as held. The encoder made the same mistake on the whole trie, where that child exists.

**Fix.** `splitBase` always applies the selectors. Unchanged selections take `splitsAlike` or the encoder's index, and so do not reach it above 64 bits. The digest of the released bytes is unchanged.

**Why no test saw it.** The model's keys branch at bits 0, 5, 63, 64 and so on, so no two branches above bit 64 were adjacent.

**Tests.** `TestDeltaInsertsANodeAboveOneThatProvesAnAbsence` and `TestDeltaFollowsServicesThatBranchAtAdjacentBits` in `internal/names/delta`.
