# A full temporary directory took a running command out of DNS

**Found by** an independent tester of the agent (`hosts-run-full-disk-flaps`).

**How it showed.** 196 of 200 lookups gave no endpoint, and the agent obtained two certificates a second.

**Cause.** A failed write ended the claim, and `septet run` claimed again every 0.5 s.

**Fix.** The claim and the files have separate loops, and only the write is repeated. A claim that is refused while the command runs backs off to 30 s, since each refusal by the cluster can log two entries.

**Cost.** A command regains its name up to 30 s after the cause of a refusal has ended.

**Test.** `TestFailedWriteKeepsTheClaimAndIsRepeated` in `internal/cli/runner`.
