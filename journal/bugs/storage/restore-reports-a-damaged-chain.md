# A restore made replicas report a damaged chain

**Found by** an independent tester of the operator's tools, on processes.

**How it showed.** After a restore from an intact mirror, up to four replicas logged `found a damaged file` for the chain in the key directory, which raises `SeptetLogCorruption`.

**Cause.** The copies of a link may have different cosignatures. A start took the data directory's copies, and rewrote the key directory's chain only if its epoch or generation differed. The scrub compares bytes.

**Fix.** The start compares bytes too.

**Test.** `TestRestoredChainIsNoDamageOfTheKeyDirectory` in `internal/testing/sim`.
