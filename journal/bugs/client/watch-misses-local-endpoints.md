# Watch and the gRPC resolver missed the local endpoints of a large service

**Found by** an independent tester. With 900 remote and 10 local endpoints, 6 to 8 of 20 gRPC clients got a local one first.

**Cause.** The subset of 32 is drawn from all datacenters, and has a local endpoint with a probability of 1 − (900/910)^32, or 30%. `Dial` also reads the datacenter's own section, and `Watch` did not.

**Fix.** From its first incomplete answer on, `Watch` follows both sections, and merges them under one head. It withholds that first answer, since gRPC keeps the connection that it makes first.

| Option that lost | Why |
|---|---|
| Watch all endpoints | The cost grows with the service. |
| Always watch both sections | It doubles the selectors of the small services, which are most. |
| Only the local endpoints, as DNS gives | A channel would have nowhere to go when they are unreachable. |

A named port and an alias have [such sections](../../name-sections.md#ports-and-aliases-by-datacenter) from state version 4 on.

**Tests.** `watch_test.go` in `client`, and `TestChannelOfALargeServiceDialsALocalEndpointFirst` in `client/grpcresolver`.
