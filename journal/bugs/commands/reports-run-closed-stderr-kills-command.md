# A restart of the agent killed a command whose standard error had no reader

**Found by** an independent tester who replayed the bug reports of similar products (`reports-run-closed-stderr-kills-command`).

**How it showed.** `septet run` died of SIGPIPE, and its command with it.

**Cause.** It wrote its warning straight to descriptor 2. A full pipe would have blocked the next claim likewise.

**Fix.** It uses the daemons' queue, which neither blocks nor raises SIGPIPE.

**Cost.** Warnings that cannot be written are dropped.

**Test.** `TestWorkloads/RunSurvivesARestartOfTheAgent` in `test/workloads`.
