# The agent was ready while a write hung

**Found by** an independent tester of hosts.

**How it showed.** For 60 s `crl.pem` on a frozen volume lacked a revocation, and `/readyz` was 200.

**Cause.** Only a write that returned could report a problem.

**Fix.** An instance records since when a certificate or CRL has waited for its write, running or queued, and is unready after 30
s.

**Options that lost.** A timer around the write would miss the instances that are queued behind it.

**Cost.** A host whose queue of writes is over 30 s long is unready meanwhile.

**Test.** `TestHungVolumeDelaysNoOtherInstanceAndIsReported` in `internal/agent`.
