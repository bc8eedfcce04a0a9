# The auditor did not warn about a mirror from before a change of the roots

Found by an independent tester of upgrades and backups. The audit passed without a warning, and the members then refused the recovery from that mirror.

**Cause.** The auditor compared only the members and their signing keys. The members also need the same roots, and state version 3 at the mirror's head.

**Fix.** The replay applies the members' own rule, `AcceptsSharing`, to each activation, and saves the position of the last one that fails it.
The warning now follows the replay. An activation in a gap, or before a state file without that position, counts as failing.

**Cost.** 16 bytes of state. A mirror from before a root rotation that was later cancelled is reported too, although it has the current roots.

**Tests.** `audit.SourceBeforeAChangeOfTheRootsIsReported`, `SourceOfStateVersion2IsReportedAfterAShareRefresh`, `SourceBeforeAPrunedResharingIsReported`
