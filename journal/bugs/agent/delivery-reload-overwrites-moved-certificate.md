# A reload that passed directories between instances destroyed a certificate

**Found by** an independent tester of the agent's deliveries.

**How it showed.** Without a quorum, a reload rotated the directories of 100 instances by one. An instance lost its certificate, and its new
directory kept another instance's key.

**Cause.** Each successor [read its former directory](files-reload-drops-certificate.md) and scheduled its write at once, so a write could
precede another instance's read.

**Fix.** A reload has three phases: all changed instances stop, all read their former directories, and then all start.

**Options that lost.** Reading every directory before any start would make each instance of a cold start wait for the slowest disk.

**Cost.** A former directory that hangs delays the other changed instances by 10 s.

**Test.** `TestReloadReadsEveryFormerDirectoryBeforeItWrites` in `internal/agent`.
