# A resumed auditor forgets the longer branch of a fork

**Found by.** An independent tester of [the fix for the shorter branch](audit-forgets-unproven-fork.md).

**How it showed.** `audit --skip-members` read the longer branch while one source was down, and exited with 4. Without that branch, it then exited with 0.

**Cause.** A pass that lacks the records of recoveries saves only one of two contradicting heads, and not its epoch chain.

**Fix.** The pass saves both heads. That was not enough for a branch that had rotated a key: no known key verified its saved head, so the next pass
failed once and dropped it. A saved head now stays until it is a prefix of the log, proof of a fork or a signed loss.

**Cost.** Such a head makes each pass exit with 4, not 6, until the auditor gets that branch again.

**Wrong guess.** The first test of the rotated branch proved the fork without the fix, since the fixture's heads have the origin signature, which outlasts rotations.

**Test.** `audit.TestLongerBranchOfAnUnprovenForkIsKeptForTheNextPass` and `audit.TestUnprovenForkWithARotatedKeyIsKept`.
