# Traefik's watch kept routing to a critical instance

**Found by** an independent tester who replayed the bug reports of similar products (`reports-traefik-watch-misses-failures`).

**How it showed.** With `watch = true`, half of the requests still reached an instance 30 s after its check had failed.

**Cause.** That mode refreshes when `catalog/services` or `health/state/any` changes. The second gave 501, which Traefik logs only at the level DEBUG.

**Fix.** The agent serves that call from the mirror behind `catalog/services`, and encodes only the services that have changed. Consul's watch library ignores a result that equals the last one, so a check's `Output` has the address: a moved instance then counts as a change.

**Cost.** Each change in the datacenter sends every check to each watcher, as in Consul. The agent keeps the encoded checks as long as its mirror.

**Test.** `TestListFollowsNamesAndStatuses` in `internal/agent/consul`, and `TestTraefikWatchFollowsInstancesWithOneServiceID` in `test/workloads`.
