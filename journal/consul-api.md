# Consul's HTTP API, tags and metadata

Nomad, Prometheus and Traefik find services through Consul's HTTP API, so a team that replaced Consul's DNS still had to run Consul. A trace of the three against a real Consul showed eight calls.

## Where tags and metadata go

| Option | Result |
|---|---|
| In the member's leaf | Every resolver of a service would sync kilobytes of Traefik rules that it never reads. |
| One long leaf in a section of its own | My first plan, since the codec admits 64 kB. But a mirror's page, a step and a delta are bounded by their number of leaves: 32,768 leaves of 8 kB are 256 MB in a reply of 16 MB, and 40 hosts could have stopped every relay. |
| **Chunks of 254 bytes, each a leaf** | Chosen. No codec, bound or proof changes. An endpoint with the usual 100 bytes has one more leaf, and one without labels none. |

A tag that is a DNS label also has a section, like a named port. Consul's `TAG.SERVICE` is the name of an instance here, so the form is `TAG.tag.SERVICE`. An underscore, as in SRV names, would make some
clients refuse the address records. Only ASCII tags are put in lower case, since Unicode's tables change between Go versions and the Kelvin sign would become a `k`.

## The list of all services

The keys of the name trie are hashes, so only the whole trie proves a list. A catalog in the state machine would need a reference count for each service and tag, on every replica, for a call that a few hosts make.
Making the listener imply a mirror would give one to each Nomad client. So the first such call starts a mirror, and the list follows its changed leaves.

## Blocking queries

The resolver allows 2,047 watches, and a service needs three sections. So no query has a watch: one goroutine waits for the resolver's next head while any is blocked, and then each query looks its service up again, which is a memory
read. The first one rebuilds the result for the others. The index is the log size at which the agent first saw a result. A query blocks only if its index is equal, so one from another agent or from before a restart gets an answer at once.

That goroutine first polled every 20 ms, and each query encoded its own response. With a channel of the resolver, and each instance encoded once, the p99 of 1,000 queries fell from 103, 117 and 132 ms
to 75, 79 and 91 ms, and the median from 48-55 to 33-40 ms (`tools/agentbench/run`, alternating runs). The two changes were not measured apart. The figure includes the client, one process that reads 1,000 responses.

## Registrations

Consul answers once its local file is written, and a refusal of its servers shows only in its log. Here the call first waits for the cluster, so that a name outside the grant is an error of the caller.
An ID is unique only on its node and can have 150 characters, so the instance is random and the ID travels as metadata, under the prefix that Consul reserves. So does `warning`, which is in DNS and not `passing`.

Clients send every field that they know, mostly empty. Refusing unknown fields would refuse them all, and ignoring them would drop a script check or a sidecar silently. Empty ones are removed, and the rest is decoded strictly.
That still ignored known fields without an effect, such as `Method` on a TTL check, and the first of two spellings. Each field is now decoded by itself, and a struct tag gives its types of check.
Consul accepts `Timeout` with a TTL and ignores it. Here it is refused, except under Nomad's prefix for check IDs: Nomad sends it for a script, and applies it itself.
Go's `ServeMux` redirected the ID `a//b` to `a/b`, which is another service, so the ID is escaped before the routing.

No certificate means no renewal to extend the lease, so [the reconciler](desired-state.md) extends it.

## Changes

The first registry answered 200 without a quorum, stored results later, and had one lock. Six bugs came from that. A change now is planned, committed, stored and installed, and any
failure installs the previous registration again. That declaration supersedes a request with an unknown outcome.

| Option that lost | Why |
|---|---|
| Store, then commit | The undoing of a refusal would need a second write, which can fail. |
| One lock for all of a service | A hung disk or a waiting registration would keep a failed instance in DNS. So a result takes only the mutex, and a write its own lock. |
| Hold back results while a registration awaits the cluster | The request could commit an outdated `passing` up to 15 s later. A result interrupts the request instead, and the next has the new status. |
| End the commit when the caller disconnects | A caller whose timeout is shorter than the cluster's delay would never succeed. |
| Store since when a check is critical | A service cannot report while its agent is down, and would be deregistered at the start. Consul does not store it either. |

Deregistrations and changes of checks only wait for the disk. The reconciler completes them after an outage, and refusing them would keep a failed instance.
