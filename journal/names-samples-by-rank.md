# Samples by rank, and proving that an address family is absent

## Problem

A resolver followed a random path into a large service until a subtree had at most 48 leaves. The chance of a
subtree was 2^-depth, and hosts choose the keys. One host that put a leaf on every branch above three other
instances had 199 of 200 resolvers to itself. With random keys, the busiest of 900 instances got up to 4.4 times
the mean load. And DNS answered "no AAAA record" from a sample, although 10 of 300 endpoints were IPv6.

## The sample

| Option | Outcome |
|---|---|
| Salt the keys with the entry's index | A lookup of one instance can no longer compute its key, and earlier agents break. |
| Hold every endpoint and choose locally | About 360 kB for a service of 6,000, which is 14 GB for 40,000 hosts. |
| Descend in proportion to the leaf counts | The load is even, but an isolated leaf is a sample of one: by calculation 98% of resolvers still see only the one host. |
| **32 consecutive ranks from a random one** | 88 of 200 resolvers see only the host that has 180 of the 183 endpoints. Independent samples would give 112. |

A pruned sibling has no count, so a delta states the left child's count at each node on the window's two edges,
about a dozen bytes. The parent's count less that of the held child checks it. A new endpoint moves the window by at most
one leaf. Earlier agents still ask for, and get, the subtree.

## The missing family

Fetching the whole service whenever the sample lacks a family was the first idea. glibc asks for A and AAAA
together, so that would fetch every large IPv4 service on every host. It remains the answer under state version 1.

| Proof that a family is absent | Cost |
|---|---|
| A second leaf for each endpoint, keyed by family and datacenter | Doubles the trie; a mirror's first sync of 9 MB would pass the limit of 16 MB. |
| A summary leaf in each large service | One more path in each sample, and a leaf that is no endpoint among those that earlier agents sample. |
| **One reserved service that lists the large services with both families** | One more name for each resolver. The list is empty in most fleets. |

The counts behind the list are a derived index, not records, so an endpoint costs one map update and no hash.

Widening the window until it holds local endpoints was also considered. When a datacenter restarts, its 13,000 hosts
would all widen about 30 services at once: an estimated 4.7 GB, or 17 s of all seven links.

## DNS answers as built

- **Datacenter.** Endpoints in the host's datacenter come first, and have SRV priority 0 against 1.
  Addresses rotate with the query ID. Caches may shuffle them, so a service that matches `agent.local_services`
  gives only its local endpoints while it has any.
- **Large services.** A service with more than 48 endpoints gives only those in the host's datacenter. If those are more than 48 too,
  each host gets its own evenly drawn subset of 32, which seldom changes unless one of its endpoints does. If they are fewer than 16, up to 32 remote ones are added.
  The same holds for a named port or an alias, which before state version 4 gives 32 from all datacenters. A subset never hides the endpoints that `local_services` needs,
  or an address family: up to 32 endpoints of a missing one are added, in SRV answers too.
- **Truncation.** A UDP response has at most 1,232 bytes, or 512 without EDNS. Additional records
  are dropped first. If the answers do not fit, the response has as many as do and the TC flag.
- **Stale zone.** Past the deadline, its answers have TTL 0 and extended error 3 or 19. They are
  signed, but can be arbitrarily old. A cached name needs no replica, and another name needs one.
  [`agent.serve_stale_until`](../docs/runbooks/lost-datacenter.md) gives such answers under the usual names.
