# A flood of stalled bundles multiplied into acknowledgements

**Found by** an independent tester of the view change, with the liar `flood-stalled-bundles`. 717bba9d has no stalled bundles.

**Symptom.** With seven replicas on one core, p99 doubled.

**Cause.** Every member acknowledges a stalled bundle to all others. Only the origin's share of the memory limited those, to 1,024 a second, so each liar caused 30,000 messages a second between correct members.

**Fix.** A stalled bundle counts as at least 32 KiB of that share, which allows 128 a second. A correct member sends at most 50.

**Cost.** Two seconds of stalled bundles at that rate take 3.1 of a member's 8 MiB.

**Test.** `bundle.TestFloodOfStalledBundlesGetsFewAcknowledgements`.
