# A lying replica could fill a relay's memory with false versions

**Found by.** Reading what a relay keeps of an update beside its verified result. It was never released.

**How it showed.** Ten valid updates, each of which added about 50,000 names in one step and deleted them in the next, left 80 MB in their versions. A relay takes ten updates a second, retains
each version for 15 s, and admits five times as many names and 128 MB of values in one update.

**Cause.** Only the result of the last step is compared with a signed root. The others need no signature to be safe to serve, but nothing bounded their size.

**Fix.** The relay keeps the intermediate versions only if the steps cost at most twice the net change and 512 kB, counting 1 kB and the value for each change. A liar can then add about 75 MB to what real changes allow.
Correct steps that exceed this only cost a resolver from another server a self-contained proof. A limit on steps alone would have dropped the versions of every real burst.

**Test.** `TestStepsWhoseChangesCancelGiveNoVersions` in `internal/names/delta`.

**A second way, found by reading.** The relay also retains the result of each update, and a trie copied a leaf and its path even for an equal value. So a liar could have every result
hold a copy of 2^19 leaves, by setting their present values or by restoring them in a later step. Since 6d8f1f17 the former also passed the bound on the steps. Now an update with an equal value keeps
the old leaf, and steps that exceed the bound are applied again in one commit (`TestUpdateWithoutNetChangesRetainsNoNewNode`).
