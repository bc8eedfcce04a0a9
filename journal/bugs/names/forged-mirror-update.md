# A forged mirror update cost hundreds of megabytes before its verification

**Found by** a reviewer of the relay's limits, by reading. It has no script.

**How it showed.** A replica could answer a relay, or a relay a mirroring agent, with 2^19 invented changes under a genuine head. Against 607,000 leaves the
mirror allocated 360 to 390 MiB in 0.75 s before it compared the root. Changes that cancel, and deletions of absent keys, cost as much and gave the right root, so their sender kept its rank.

**Cause.** `Mirror.Apply` could compute a root only by building the trie. A reply whose verification outlasted its attempt also escaped the penalty for an invalid reply.

**Fix.** Every server has always listed the changes of a step in key order. The mirror now requires that, and merges the steps as sorted streams (`visitNetChanges`).
For more than 4,096 changes it first hashes that stream together with the untouched subtrees of its trie (`rootHasher`), which needs one entry for each depth.
It builds nodes only if the root is right, and only for the net changes if those are less than half. So the nodes that a liar causes are bounded by twice the real change, and 4,096.
The sender of an invalid update is demoted for 30 s, doubling, also if another server has answered meanwhile.

A lower `MaxChanges` was rejected on paper: a relay that is 13 s behind in a burst needs all of it, and would fill again. The signed head bounds the changes only by
thousands for each slot.

**Cost.** On four cores, three runs each:

| | Before | After |
|---|---|---|
| A forged update of 517,000 changes | 359 to 391 MiB, 0.72 to 0.80 s | 8 KiB, 0.52 to 0.54 s |
| A fill of 607,000 leaves | 0.59 to 0.66 s | 0.94 to 1.01 s |
| A relay's update of 2,000 changes | 3.6 to 6.3 ms | 4.0 to 4.3 ms |

The reply and its decoded copy, at most 16 MiB each, and a cursor for each step come on top. Changes that cancel still cost two passes, and a correct server can send such changes,
so they bring no demotion. Only the hedge replaces a server whose updates take that long.

**Tests.** `delta.TestUnauthenticatedChangesAllocateNoMemoryEach`, `delta.TestVerifiedRootEqualsThatOfTheBuiltTrie` and `names.TestForgedMirrorUpdateDemotesItsSenderAfterAHedgeHasWon`.
