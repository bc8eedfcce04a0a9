# The large fleet on separate machines

## Questions

One 32-core machine runs the [large fleet](large-fleet.md), but is saturated, so every latency at the full size was discarded. Only more machines can answer these:

1. Is the p99 of `churn` at 100,000 hosts near the 209 ms of a fifth of the fleet, and below 400 ms with faults (H1, H3, H4)?
2. Do a burst and a cold restart without a window finish, and how fast, once hosts no longer share processors with relays and replicas (H8, H9)?
3. What do a mass revocation, a region's loss and a replica's restart cost at the full size (H7, H6, S6)?
4. How many resolvers does a relay's core serve, and how many bytes do the relays send (H11)?
5. Does a real power loss under load keep every entry that has a receipt?

The smallest cluster gives each replica its 4 cores, each of the 18 relays and 18 shards its 2, and every machine one more for the network, which is a tunnel in user space: 145 cores with the coordinator.

That cluster leaves one question: do the relays serve 100,000 resolvers, rather than 2,000, within 100 cores? A resolver took 2 ms a second and 6 MB in a shard, and 17 kB/s from a relay,
and a tunnel carries about 40 MB/s. So this needs 48 relays of 3 cores and 48 machines of 8 for hosts: 569 cores, for one run.
