# Each registration belongs to one incarnation of one process

## Problem

All processes of a host wrote one record per instance, and the state guessed from the order of their requests who still ran. That grew into
senders, standbys, a shared mark for the agent and a fallback at 1,024 processes. More than a dozen fixes later, five wrong answers remained,
each with a test that showed it:

- an agent kept a dead program's endpoint for up to 1.6 certificate lifetimes, and a program at the limit kept a dead agent's;
- the fallback gave one call two requests, so another client reported a committed call as superseded;
- an address that a second process had replaced returned only with the first one's renewal, hours later;
- a clone and its original kept each other's dead endpoints.

All have one cause: the log did not say whose registration it was. A second problem is size. Marking 133,334 hosts took 19 to 26 processor
seconds in the batches that held the votes, polls named at most 315 processes by name, and a program returned with one entry per instance.

## Decision

A process opens an incarnation, whose ID is that entry's index. A registration belongs to one incarnation and has its own lease. The endpoint is a
function of the registrations and of their incarnations' states, so no history of requests matters. A mark is final.

| Question | Chosen | Lost, on paper |
|---|---|---|
| Who owns an instance's endpoint | every process has its own registration | One owner: an overlapping restart has two, and [refusing the second](bugs/names/names-cloned-host.md) delayed every reboot. Routing programs through the agent adds an API and a dependency. |
| How a restart keeps its endpoints | registrations are keyed by an index that adoption keeps, so it rewrites one record | Keyed by ID, an adoption rewrites 50,000 records for a controller. Registering again costs an entry per instance, and what a quota delays for 21 s leaves DNS. |
| How a successor finds its predecessor | a process name, and a compare-and-swap on the ID under it | An ID in a file is wrong after a crash or a recovery, and a controller that fails over has none. Without the comparison, a withheld adoption commits after its successor's. |
| Which process is newest | the ID of the process's first incarnation, its rank | The ID of its latest: see below. |
| How a region returns | one adoption per process | Members could clear marks as bitmaps when they hear heartbeats again, with no request. That revives endpoints that failed during the cut, before their host can withdraw them. 33,000 requests are two seconds of capacity. |
| What a command's endpoint is | it replaces all addresses, and a running process restores its own | As the newest incarnation it would hide an agent's health checks for six hours. As the oldest, `name register` would succeed without an effect. A refusal would block an operator for 21 s after an agent's death. |

**Wrong guesses.**

- I first ordered by ID. In an overlapping restart the old process notices that it was adopted and opens a fresh incarnation, which is then the newest:
  its addresses hide the successor's, and stay for 21 s after it exits. The rank fixes that, and also keeps a clone and its original from trading places at each mark.
- I first showed the newest registration whether healthy or not. A clone whose workload is not running would then keep its original out of DNS,
  which an earlier fix had ended. Health now comes before the rank.
- A command's endpoint first only cleared the addresses of the registrations. An agent that had dropped the instance meanwhile then listed it as its own, and released
  the user's endpoint. The command now deletes them, and a process without a registration leaves a command's endpoint alone.
- I wrote a request that closes an incarnation, with a third state. No host wanted it, since a restart must withdraw nothing, and it was deleted.
- The first index allocator scanned the free blocks. A scan commits the trie editor, so each opening would have hashed every pending path. The blocks now form a stack of records.
- Enlarging a vote's bitmap to 512 bytes widened its length prefix, which changed the released encoding. The golden file caught it, so a poll has 2,000 indexes.

## Bounded work

A mark or an adoption changes the incarnation and puts it in a queue in the state. Each batch then visits 4,096 registrations, in turns of 256 so that
a controller delays no agent. The leader proposes while the queue is not empty, and such batches are not charged as empty seals. Small cases finish in their own batch.

`BenchmarkRegionLoss` marks 33,333 of 100,000 hosts with 1,000,000 instances. These are single runs with `GOMAXPROCS=4` and `GOGC=300` on a shared 32-core Xeon,
at a load average of 30 to 60 for the first row and about 20 for the second, so the gain is uncertain.

| | Loss | Longest batch | Return | Batches |
|---|---|---|---|---|
| First version | 10.6 s | 381 ms | 10.5 s | 82 |
| Prefetched records, no second read of a sole registration, both tries hashed in parallel | 6.5 s | 249 ms | 7.1 s | 82 |

The deadlines of a region's hosts fall 17 to 21 s after its failure, so this work starts at about 18 s and ends at about 25 s. That sum is an estimate: no cluster of this size has run.
In the first profile, hashing was 47% and cache misses on instance records 16%.

The alternative is that leaves carry their incarnation's index, and resolvers filter by a bitmap of marks. That takes the leaves off the critical path.
It was not built: a filtered sample of 32 can be empty, "a service keeps its endpoints if it would have no others" needs the whole service, and every resolver
would fetch every mark. It becomes necessary at about twice this fleet. One step is still as large as a service: when its last member goes down, all its leaves are rewritten.

## State

An incarnation costs three records and a leaf of the name trie, and a registration one record and 13 bytes in its instance. A renewal reads two more
records and writes none more. A marked incarnation leaves with its last registration, and an instance keeps at most one of those, so a crash loop leaves one.
A hostile host could still keep a registration for each of 1,024 processes and each instance, over a gigabyte with the longest options. I saw that only on
rereading. A fifth registration of an instance now draws on the same allowance as a fifth certificate. A datacenter keeps its blocks of 64 indexes, so those follow its peak.

## Upgrade

Converting a million endpoints in the batch that raises the version is unbounded work, and the state does not know which old process becomes which incarnation.
Treating them as commands' endpoints would keep those of a host that dies during the upgrade for six hours. So the raise converts nothing: old endpoints keep
following the old marks, whose operations stay valid, until their processes register them again. The old detector therefore stays, in a package of its own.

That left a wrong answer: an instance that left the agent's configuration across the raise was in no listing, so nobody released it, and it stayed a withdrawn
endpoint (a member, if its service had no other) until its lease ended. The state does know one mapping: the sender 0 is the agent. So the agent's first incarnation
adopts those endpoints, which is the work of one old mark, once per host. It also makes the raise cost one entry per agent in place of one per instance.
Endpoints that are down are adopted as unhealthy, since an opening must not revive what the agent has not confirmed (`TestAgentAdoptsTheEndpointsOfVersion3`).

## Tests

`TestRandomProcessesMatchTheIndependentModel` compares every leaf, with indexes and revisions, against the checker's model after each batch, while a follower is restored
from snapshots. The model selects again from scratch and has no queue. The same author wrote both, so it finds slips in the incremental updates, and not errors of design.
