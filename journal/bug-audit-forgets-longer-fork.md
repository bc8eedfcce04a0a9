# A resumed auditor forgets the longer branch of a fork

**Found by.** An independent tester of [the fix for the shorter branch](bug-audit-forgets-unproven-fork.md).

**How it showed.** `audit --skip-members` read the longer branch while one source was down, and exited with 4. Without that branch, it then exited with 0.

**Cause.** A pass that lacks the records of recoveries saves only one of two contradicting heads, and not its epoch chain.

**Status.** Open. Saving the other head too was enough in a trial, unless its branch had rotated a key.

**Test.** `test/knownbugs/audit-forgets-longer-fork.py`.
