# Sections of a service: withdrawn endpoints, ports, datacenters and aliases

## Problem

Five needs arrived together, and each asks for more than an address in a leaf.

- A new etcd member with a health check never started: its name needed a healthy process, and the process needed the name.
- The endpoints of a [dead host](dead-hosts.md) must leave their service, unless none would remain.
- `etcdctl --discovery-srv` and `mongodb+srv://` ask for `_<port>._tcp.<service>`.
- With 10 local instances of 300, one resolver in eight had no local endpoint in its subset.
- People expect `wiki.<domain>`.

A resolver of the first release skips a leaf with trailing bytes, and counts it in its sample.

## Options

| Option | Result |
|---|---|
| More fields in the leaf | An instance with a named port would vanish for released agents. |
| A flag on withdrawn leaves, which resolvers filter | A sample can be all withdrawn while the service is not, which gives a false NXDOMAIN. "Unless none would remain" cannot be decided from a sample. |
| A list of down hosts that resolvers join with endpoints | Every resolver would hold 13,000 leaves after the loss of a datacenter, and leaves name no host. |
| The datacenter in the key | Released agents compute the key of an instance, and would find none. |
| Fetch the whole service to find local endpoints | Each resolver pays for all the churn of a large service. Before state version 4 it remains the fallback for ports and aliases under `local_services`. |
| **Further subtrees, which the state machine maintains** | Chosen. |

## Decision

The service's own subtree holds exactly its members, in the old encoding, so released agents, relays and samples are right
without a new rule. Everything else is a leaf in another subtree, which a released mirror skips. The leaves of an instance are
a function of its record and of two facts about its service: whether it is large, and whether only down hosts remain. A change of
either rewrites the service's leaves, [in bounded steps](work-per-batch.md) from state version 5, for which the machine keeps an index of each service's instances.

An ordinary instance of a small service still has one leaf. Its first issuance takes 17.7 to 19.4 µs of the state machine against
18.0 to 18.7 before, and 831 bytes against 780 (`BenchmarkStorm`, three alternating runs). One of a large service has two leaves, as 30% of the
generator's instances do; that cost was not measured by itself. With 600 resolvers and 300 instances,
each resolver had all of 10 local endpoints. With 100 local ones, the busiest was in 212 answers against a mean of 192
(`TestSubsetsAreLocalAndEven`). An agent drops the service's general subset once 16 local endpoints make it unnecessary.

An alias is granted as `@wiki` in the list of services. A field of its own would have needed a second kind of scope for
operators. The prefix `alias:` was rejected, since the scope `a*` would cover it. Caddy and lego renew under the common name, while servers
authorize by it, so an alias is the common name only in an ACME order that will be renewed under it.

## Ports and aliases by datacenter

Their subsets were drawn from all datacenters, so with 10 local endpoints of 910, seven hosts in ten got no local one. Version 4 gives both a section for each datacenter, under the
rule of the members: from 49 on. That doubles the port and alias leaves of a large service, and the raise of the version writes them in one batch.

| Option that lost | Why |
|---|---|
| Watch all endpoints of the port or alias | The largest service of 1,000,000 instances has 50,000: 1 MB for the first sync, and all its churn for each host. |
| The local members, and then the port leaf of each | 32 further selectors, which change with every move of the window. It does not work for an alias. |

## Names without a live endpoint

Consul's API must tell the members that are kept of dead hosts from live ones, and DNS an alias with only withdrawn endpoints from an unknown one. From state version 5,
each such member of a service has one more leaf in the section of details, and so has such an alias.

| Option that lost | Why |
|---|---|
| One leaf for the service | [It cannot describe a transition](bugs/connectors/consul-fails-live-instances-in-transition.md), whose members are both live and down. |
| A section for those leaves | A fourth selector for each service of Consul's API, so an agent would follow 1,000 services instead of 1,300. |
| Kept members also in the withdrawn section | A program that joins the two lookups would get them twice. |
| A section of the endpoints that are down, which resolvers choose | It would also end the rewriting of a service at its last mark, but changes every lookup. |

## What went wrong

- Two places took the size of the name trie for the number of endpoints. One was the setup of a snapshot test, which then built too small a state.
- `local_services` first answered NXDOMAIN to an AAAA query when only a remote endpoint had IPv6, because an empty subset looked like an absent name.
- For a large alias it then fetched all endpoints only if the subset had no local one, so a host could get one of three.
- Reporting a failed check as a registration would have lost the priority of a removal, and needs the grant that a deregistration does not.
  It now has that priority, and falls back to a deregistration.
- A change of layout cost one operation. A host that let itself be marked down with 999 instances of eight ports, and then added and removed
  one unmonitored endpoint, took 14 to 30 ms of every executor with each of its 100 requests a second. The author now pays for the leaves.
- A renewal without an address extended the lease of an endpoint whose alias or network had left the grant, without limit.
- An alias first took the members of each service. One that two services shared kept all the dead hosts of one beside the live hosts
  of the other, and one on a part of a service could become empty. It now has its own counts and layout.
