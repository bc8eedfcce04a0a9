# A shorter retention did not free a replica whose disk was full

**Found by** an independent tester of the core (`core5-full-replica-never-prunes`).

**How it showed.** The others pruned 103,000 entries. The full replica kept all, and stayed read-only, although the runbook offers that remedy.

**Cause.** A failed node neither follows the log nor runs its maintenance.

**Fix.** It asks the members what they have pruned, and removes that with the node closed: see [the design](../../full-disk.md#pruning).

**Cost.** One connection to each member every 5 s while it is read-only, and a restart for each pruning. The status has a new field, `first_index`, so three members must be upgraded first.

**Test.** `TestReadOnlyReplicaPrunesWhatTheMembersHavePruned` in `test/dataloss`, `TestPruneSurveyNeedsTheWordOfACorrectMember` in `internal/replica`, and
`TestClosedDirectoryIsPrunedBehindASnapshotThatKeepsTheRetainedEntries` in `internal/log/ledger`.
