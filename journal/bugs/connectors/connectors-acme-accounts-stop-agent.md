# One instance's ACME accounts stopped the whole agent

**Found by** an independent tester of the connectors.

**How it showed.** The agent exited at its start if an accounts file was unreadable, or if a binding key had been replaced and the
disk was full.

**Cause.** The ACME component returned the error of any instance. After a reload the same error was only logged, and the agent
stayed ready.

**Fix.** The start and a reload take one path. An instance whose accounts, or whose account directory, cannot be loaded is not
served, is unready with the cause, and is tried again every 2 s.

**Options that lost.** Serving the instance without its accounts would overwrite a file that is only unreadable for now.

**Cost.** None.

**Test.** `TestUnusableACMEAccountsStopNoOtherInstance` in `internal/agent`.
