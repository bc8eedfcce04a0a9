# Searches hid a gap in the log, and the entries of an alias

**Found by** an independent tester, after [the first fix of the searches](searches-omit-rows.md).

**How it showed.** After an auditor had skipped pruned entries, `log search` listed the rest without a word, or said "no match". Only `host report` named the gap.
The status page said that no entry matches `@wiki`, and that no instance has the name `wiki.septet.internal`.

**Fix.** Each search also looks for the last gap within its period, and reports it unless the limit has ended the result earlier. The page matches an entry's aliases, and parses a name as `name lookup` does.

**Tests.** `TestPruningMustRespectTheRetention` in `internal/log/audit`, and `TestStatusPageFindsAnAliasByEachOfItsNames` in `test/operations`.
