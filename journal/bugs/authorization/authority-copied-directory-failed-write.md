# One failed write made the agent refuse a copied directory for good

**Found by** an independent tester of the fixes to keys and authority.

**Symptom.** After a restore with `cp -rL` and a full disk, the agent refused `combined.pem` as a user's file.

**Cause.** The copied files were recognized only by their equals in `current`, which the agent moved away before it wrote anything.

**Fix.** A directory `current` whose receipt is also beside it, or in a generation, is a copied generation. It gets a generation's name just before the switch, and is removed like any other.
A file is recognized by its equal in any generation, and generations are removed only after all names are links, so a failure or a kill at any step leaves the directory replaceable.
Another directory with a receipt is still kept as `current.<random>`.

The script then saw no failed write, since the unchanged files are now hard-linked from the copy and need no space. A copy of it that also changes `key_mode` shows the bug before this change, and holds after it.

**Test.** `agent.FailedWriteLeavesACopiedDirectoryReplaceable`.
