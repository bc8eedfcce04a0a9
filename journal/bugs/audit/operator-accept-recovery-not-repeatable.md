# `audit --accept-recovery` could not be repeated

**Found by** an independent tester of the operator's tools, with the script `operator-accept-recovery-not-repeatable`.

**Symptom.** A log with two recoveries by new admins needed the flag twice, and the command refused that with exit code 2.

**Cause.** The flag was a `pflag` function, and the check against dropped values takes only a slice as repeatable.

**Fix.** It is a slice, at no cost.

**Test.** `cli.TestEveryFlagThatTheHelpCallsRepeatableTakesSeveralValues`.
