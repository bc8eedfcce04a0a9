# As process 1, `septet run` left orphans as zombies

**Found by** an independent tester who replayed the bug reports of similar products (`reports-run-pid1-zombies`).

**How it showed.** 20 of 20 orphans kept their process IDs.

**Cause.** It waited only for the command.

**Fix.** One reaper waits for every child, and passes the status of the command and the two shells to their waiters.

**Cost.** None.

**Test.** `TestFirstProcessReapsOrphans` in `internal/cli/runner`.
