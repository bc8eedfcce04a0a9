# `septet-fleet sites` failed with both `--bandwidth` and `--dir`

**Found by** an independent tester of the view change.

**How it showed.** `mkdir: file exists` for a new directory. A cut link had the same effect, and without `--dir` each such run left an empty temporary directory.

**Cause.** To shape traffic, the program executes itself again in a network namespace. It did so after it had created the directory.

**Fix.** It enters the namespace first.

**Test.** `TestSitesKeepsItsDirectoryUnderALimitedBandwidth` in `test`.
