# A reload removed a generation that a reader had just resolved

**Found by** an independent tester of the agent's files.

**How it showed.** A reload that changed `key_mode` just after a new CRL removed `key.pem` 0.2 s after a reader had resolved
`current`. The manual promises 5 s.

**Cause.** Each write removed all but the previous generation, and only a pause of 5 s between writes protected readers. That
pause was in memory, and shorter for certificates of under 50 s.

**Fix.** A write sets the modification time of the generation that it replaces, and removes only those that were replaced over 6 s
ago. That holds across restarts and reloads.

**Options that lost.** Storing the time of the last write would keep the pause, which delayed revocations: see
[crl-delivery-delay.md](crl-delivery-delay.md).

**Cost.** After a burst of writes, up to seven old generations stay until the next write. A change of `owner`, `group` or
`key_mode` still removes at once the key of an earlier certificate, since it must not stay readable under the old settings.

**Test.** `TestReplacedGenerationOutlastsLaterWritesOfAnyStore` in `internal/agent`. `TestReadersSeeWholeGenerations` now ages the
generations before it counts them.
