# Consul's API returned a service name in lower case

**Found by** an independent tester who replayed the bug reports of similar products (`reports-service-name-case`).

**How it showed.** Prometheus found no target for a service that was registered as `Order-API`.

**Cause.** The registry kept only the normalized name. Consul finds a name in any case, and returns it as registered.

**Fix.** The spelling travels as the reserved metadata `consul-name`. Any host can set that key, so a reader accepts it only as another spelling of the endpoint's own service. `catalog/services` lists each spelling with the tags of its instances.

**Cost.** One of the 72 metadata keys, for such a name. A registration of the last release keeps its lower case until it is repeated.

**Test.** `TestListFollowsNamesAndStatuses` and `TestInstanceCannotClaimTheNameOfAnotherService` in `internal/agent/consul`.
