# Consul's API served the endpoints of a dropped branch as fresh

Found by reading. The caches of a service and of the list of services took only a head of a greater size. After a recovery of a loss of unknown size the log can be shorter
than its dropped branch. Both then kept their last result, and answered with it as fresh until the log had grown beyond that size.

Heads are now compared by generation first. The index of a blocking query can therefore fall, which ends the query as any other change does.

Test: `consul.TestCacheFollowsARecoveredLogThatIsShorter`. No test runs a recovery under the whole API.
