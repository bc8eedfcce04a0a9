# After a revocation and a new join, a caller briefly got another default SVID

**Found by** an independent tester of [the fix that caused it](svid-restart-forgets-rejection.md).

**How it showed.** The agent of a host that had joined again started without a quorum. The first certificate to be issued became the default.

**Cause.** The host's revocation put every instance in `skipped-instances.json`, although no later SVID had replaced any as the default.

**Fix.** An instance enters the list only while a later one, which can match the same caller, has a usable certificate.
It stays listed without that certificate, so a start before a volume is mounted does not drop the entry.

**Option that lost.** Ignoring the file under another host key would drop valid entries at a key rotation, and would miss a grant that is removed and restored.

**Tests.** `TestRejectionIsNotStoredUnlessTheCallerHasALaterSVID` and `TestStoredRejectionSurvivesAStartWithoutTheLaterSVID` in `internal/agent`.

**Later.** This mechanism and its tests were removed, when [the agent stopped guessing](../../agent-refusals.md).
