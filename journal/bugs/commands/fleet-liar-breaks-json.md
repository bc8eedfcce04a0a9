# One lying replica made `septet fleet --json` fail

**Found by** reading the merge of the members' reports.

**How it showed.** A refusal dated in the time zone `+24:00`, or request rates whose sum overflows, left the merged report without a JSON encoding. The first also affects `septet instance explain --json`,
whose proven facts were then not printed.

**Cause.** Go decodes a time zone that it does not encode, and the rates were added up unchecked.

**Fix.** A report that cannot be encoded again, or has a rate outside 0 to 10⁹, counts as no report. A liar can still inflate a rate within that range.

**Test.** `TestLyingMembersCannotBreakTheJSONOfAFleetReport` in `internal/cli`.
