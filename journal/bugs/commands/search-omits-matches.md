# `log search`, `host report` and the status page omitted matches

**Found by** an independent tester. Scripts: `tools5-search-lags-running-auditor`, `tools5-search-misses-certificates`,
`user-search-namespace-pattern`, `operator-report-misses-move-revocation`, and the note `user-status-search-address-omits-entries`.

**How it showed.** A search missed the last minute of a running auditor, `*.prod`, a certified IP address and a replica's serial number. The report
showed a certificate that a move had revoked as not revoked. The status page listed no entries for an address.

**Cause.** The index was written only with the state. The choice of buckets and the substring filter assumed a final `*`. The report derived
revocations from `Revoke*` requests.

**Fix.** Each pass writes a tail file with the records since the segment's file, so at most a minute's. A search opens the tail first, so that the
file reaches at least its start. The auditor indexes the serial numbers that the state machine revoked in each batch, whatever the cause. Both
searches match certified addresses.

**Cost.** One small durable write for each pass that finds entries. Entries that an earlier release indexed lack the batches' revocations until an
audit into a new directory. The report does not mark a certificate whose root has
retired.

**Test.** `TestSearchCoversEachPassOfARunningAuditor`, `TestTailsCoverEachRecordOnceAcrossSegmentsAndCrashes`,
`TestSearchFindsNamespacePatternsAndEveryCertificate` and `TestHostReportShowsARevocationThatNoRequestNames` in `internal/log/audit`, and
`TestEntriesMatchTheirAddresses` in `internal/replica/statuspage`.
