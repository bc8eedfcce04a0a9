# The Workload API withheld a valid SVID while another was being issued

**Found by** an independent tester of the connectors.

**How it showed.** Without a quorum, a second instance of the same user made `FetchX509SVID` fail for 30 s, although the first had
a valid certificate.

**Cause.** Any instance that awaited its first certificate failed the whole response, so that the default SVID would not depend on
the order of replies.

**Fix.** A pending instance is omitted if an earlier one is usable, since the default is then decided. One that comes first holds
the others back for at most 3 s after its start.

**Options that lost.** Always omitting it would give a caller another default identity for a moment at every start.

**Cost.** If the first instance's issuance takes over 3 s, the caller's default SVID is its second one until then.
[A later fix](../client/client-restart-changes-default-svid.md) limits that timeout to an instance that a reload adds.

**Test.** `TestCallerGetsOnlyItsUsableCertificates` in `internal/agent/workloadapi`, and
`TestInstanceWithoutFilesIsNotServedWithTheRootsOfTheStateFile` in `internal/agent` for the timeout.
