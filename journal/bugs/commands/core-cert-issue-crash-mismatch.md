# A killed `cert issue` left a new certificate beside the old key

**Found by** an independent tester of the core.

**How it showed.** With SIGKILL as soon as `cert.pem` changed, 20 of 20 directories had a mismatched pair, and the valid
certificate was gone.

**Cause.** The four files were written and renamed one after another.

**Fix.** The command writes the new set below `.septet-issue`, and hard-links the old one there. It replaces each name with a link
through `.septet-issue/current` to the old content, switches that one link, and then renames each target over its link. After every
step the names hold one whole set, and at the end they are regular files again. The next run completes an interrupted one,
and a lock file orders concurrent runs.

**Options that lost.** Permanent links, as the agent has, break `cp` and `stat` for people who copy these files. Exchanging
the whole directory fails for a mount point and for `--out .`, and moves the user's other files. Syncing everything before
the first rename only narrows the window.

**What failed.** The first version opened its lock file and wrote the staged files by path. Whoever owned the directory could
then have made root create a file behind a link. Both now refuse links, and `TestWriteCreatesNoFileBehindALink` covers the lock.

**Cost.** A few more syncs of directories. A file system without links, such as FAT, still gets four renames in a row.

**Test.** `TestCrashAfterAnyStepLeavesOneWholeSet` in `internal/agent/credentials` stops after each step. It tests code that
did not exist before; the failure itself was shown by killing the real program.
