# After a change of `owner`, the previous owner still read the key

**Found by** an independent tester of the agent's files.

**How it showed.** 20 s after `key.pem` had its new owner, the previous one read the same key from `.generation-N/key.pem`.
`group`, `key_mode` and `combined.pem` behaved alike.

**Cause.** The previous generation is kept for readers until the next write, with its permissions, and the instance keeps its
key.

**Fix.** Every write, also one that changes nothing, compares the private files of the other generations with the current
key's owner, group and mode. One that differs becomes a hard link to the current file if the certificate is the same.
Otherwise it is removed, or [replaced with a restricted copy](permission-change-removes-earlier-key.md) while it may have readers.

**Options that lost.** `chown` on the old file would let a workload that owns the directory rename a root-owned subdirectory
into place and be given its key. Removing the generation after 5 s needs a timer that a restart loses.

**Test.** `TestNarrowerKeyModeAppliesToTheRetainedGeneration` in `internal/agent`.
