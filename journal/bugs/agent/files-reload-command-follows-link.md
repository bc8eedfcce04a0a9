# The reload command ran as root behind a workload's link

**Found by** an independent tester of the agent's files.

**How it showed.** While a failed reload was retried, the workload's user replaced the directory with a link. The next retry
ran as root in a directory of mode 0700 that the user had chosen.

**Cause.** The command got the configured path, and a retry skips the write that would have refused the link. The reads of
the stored certificate, credential and CRL followed any link too.

**Fix.** Each run resolves the directory with `pathResolver` and starts the command in `/proc/self/fd/N`, so a swap after the
check changes nothing. The reads go through the same resolver and an `os.Root`, which follows no link out of the directory.

**Options that lost.** Passing the resolved path leaves the time between the check and the `chdir`. macOS cannot enter a
descriptor's path, and keeps that window.

**Cost.** A reload command needs `/proc` on Linux. Each read at a start opens every element of the path.

**Test.** `TestReloadCommandDoesNotRunBehindAnUntrustedLink` and `TestStoredFilesAreNotReadThroughAnUntrustedLink` in
`internal/agent`.
