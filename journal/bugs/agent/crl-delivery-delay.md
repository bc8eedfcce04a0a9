# A revocation reached the files up to 5 s after it reached the agent

**Found by** the scale benchmark, and a checker of recorded histories.

**How it showed.** A mass revocation took 8 s to reach `crl.pem`, and 61 reads of that file were between 5 and 10 s late.

**Cause.** Two writes were 5 s apart, so that no generation was removed under a reader. A second CRL waited for that.

**Fix.** Generations are now retained by the time of their replacement, so the pause is 1 s. It only bounds the reloads and the
retained generations. The mass revocation was not measured again.

**Options that lost.** Two related limits have no fix in the agent. A gRPC client refuses a message over 4 MiB, so the Workload
API must omit a longer CRL or deliver nothing; the agent is unready from 3.7 MiB. And a reader that opens `cert.pem` and then
`key.pem` makes two system calls, between which any switch can fall. Only one key for all renewals would make them match, and a
leaked key would then never expire. `current` and `combined.pem` give a matching pair.

**Cost.** While revocations keep coming, a workload is reloaded with each sync that announces one, at most once a second. That
[kept restarted servers down](reload-revocations-keep-server-down.md), so the pause after a reload is 5 s again.

**Test.** `TestReplacedGenerationOutlastsLaterWritesOfAnyStore` in `internal/agent` shows that readers need no pause. No test
asserts the delay.
