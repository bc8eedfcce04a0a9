# `apply --dry-run` and `instance explain` missed refusals

**Found by** an independent tester. Scripts: `user-dry-run-passes-refused-file`, `user-explain-ignores-alias-grant`.

**How it showed.** The dry run passed a group outside the operator's scope. `explain` said that a grant covered an instance whose alias it had lost.

**Cause.** Each had a subset of the state machine's checks.

**Fix.** `Reader.PreviewPolicy` runs the state machine's own plans and effects on a local copy of the proven records, so a table sees the earlier
ones. The first attempt applied effects without indexes, and the comparison with execution found its panic. `explain` calls `checkAliases`. Its script
was adapted to lower `max_clock_skew`, which a lifetime of 20 s now needs.

**Cost.** The dry run reads a few more chunks for each operator with a new key. It assumes that the threshold of admins will sign.

**Test.** `TestPolicyPreviewEqualsExecution` and `TestInstanceFactsNameAnAliasThatIsNoLongerGranted` in `internal/state`.
