# A killed `cert issue` left dangling links if the old files were links

**Found by** an independent tester of the fixes to keys and authority.

**Symptom.** After a kill before the switch, all four names were dangling.

**Cause.** Only regular files were staged as the old set, but every name was redirected to it.

**Fix.** A link is staged as a link to the same target, and an error or the next run restores it with its original text.

**Test.** `credentials.CrashAfterAnyStepKeepsLinkedFiles`.
