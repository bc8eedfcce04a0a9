# One hung volume blocked a reload for good

**Found by** an independent tester of hosts.

**How it showed.** A reload that removed an instance on a frozen volume never ended. The other changed instances were stopped and
not started again, and their certificates expired.

**Cause.** Stopping an instance waited for its write, and all stop before any starts.

**Fix.** A reload waits 2 s for the writes of all stopped instances together. A directory stays reserved until its write returns,
so only a successor in that directory is unready meanwhile. The reads of a start and the check of a reload end after 10 s, for
volumes on which reads hang too.

**Options that lost.** Not waiting at all would make a successor's first write fail in ordinary reloads.

**Cost.** A start takes 10 s for every 32 instances whose reads hang. An instance whose files take longer than that to read is
issued a new certificate.

**Test.** `TestHungVolumeDelaysNoOtherInstanceAndIsReported` and `TestStartOutlastsAHungRead` in `internal/agent`.
