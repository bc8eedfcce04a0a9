# A restart replayed the withdrawal of a whole fleet

**Found** in a run of the large fleet on separate machines. No replica served for 42 s after a cold restart, and one reached 5.4 GB. It has no script.

**Wrong guess.** A burst of a million renewals had preceded the restart, so we first blamed a snapshot that the burst had deferred. But one replica's profile had 33 s of
`updateQueuedEndpoints` in its replay, and almost no request. Most hosts had evidently been marked down shortly before the outage.

**Cause.** A batch that only withdraws 1,800 endpoints counted as nine entries towards the next snapshot, so a million withdrawals made none due. The replay then took
2,048 entries as one group, which was all of those batches. The group held every update in memory, no later stage could overlap it, and each scan of the queue passed all that the group had deleted.

**Fix.** A View counts the records and leaves that batches visit after their requests, for queued endpoints and for expiries. Two of those count as an entry towards a snapshot, and a replay ends its
group after 32,768. A fast withdrawal defers and throttles a snapshot as a backlog of requests does, so a restart replays at most about 330,000 withdrawals, and what ran while the last snapshot was written.
A change of a service's layout also prefetches the hosts of its instances.

`state.BenchmarkReplayOfAWithdrawal -hosts 30000 -instances 300000`, one run each on four busy cores: 5.0 s with 1,224,000 updates in one group, and now 3.8 s with at most 53,088. The large fleet was not run again for it.

**Cost.** The loss of a third of a million endpoints now causes a snapshot, about five processor seconds.

**Tests.** `state.TestReplayOfAWithdrawalHoldsBoundedGroups` and `statesync.TestSnapshotIsDueAfterWithdrawalsThatAddFewEntries`.
