# Traefik gave all instances with one service ID the same status

**Found by** an independent tester who replayed the bug reports of similar products (`reports-traefik-same-service-id`).

**How it showed.** Two hosts registered a service without an `ID`. With one of them critical, Traefik 3.7.1 routed to both or to neither.

**Cause.** `Node.ID` was empty, and Traefik keys a status by the node's ID and the service's ID.

**Fix.** `Node.ID` is a UUID from the SHA-256 of the node's name.

**Cost.** One hash for each instance when a service changes.

**Test.** `TestInstancesWithOneServiceIDHaveDistinctNodeIDs` in `internal/agent/consul`, and `TestTraefikWatchFollowsInstancesWithOneServiceID` in `test/workloads`.
