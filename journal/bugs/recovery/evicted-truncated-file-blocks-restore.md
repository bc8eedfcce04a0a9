# A truncated `recoveries.evicted` blocked a restore

Found by a check of the change that added that file to mirrors (d6bc9442). No release had it.

**Symptom.** `septet log restore` exited with 4, although it stores only the latest 16 records.

**Cause.** After an error in either file, `FetchRecoveries` discarded all records of that source.

**Fix.** It keeps the latest records, and the error matches `ErrEvictedRecoveries`. Only the restore ignores that error, since mirrors and auditors need the evicted records.
A real mirror of 18 recoveries with a truncated file then restored.

**Test.** `mirror.RestoreIgnoresATruncatedFileOfEvictedRecoveries`.
