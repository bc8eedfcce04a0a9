# Each host pays for its own waste

## Problem

A quota counts only the requests that commit. One host signed 4,000 deregistrations with one sequence
number. Each passed the entry replica's check, one committed, and all outranked every service request.
They filled every window, and backups deposed correct leaders for proposing them. The backlog was bounded
per connection, so two connections took all of it.

Sequence numbers are only one way. Requests above the quota, above the instance limit or for a used token
also pass the check one by one, and a request that is already logged buys a threshold signature for nothing.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Charge the quota for refusals in the state machine | A refusal adds no entry, so an auditor could not replay it. Anyone could drain a host's quota with its old requests. |
| One request per object in the window | It misses the quota, the instance limit and replays. |
| Check again when a request leaves the queue | 512 are in flight before the first executes, and one callback could then refuse 200,000. |
| A token bucket of waste per host | No rate fits both an attacker and a client that resubmits 2,048 logged requests after a crash. |
| **A limit on each account's requests in flight**, which a success raises by one and a waste lowers by one | Chosen. It needs no clock, no knowledge of the cause, and no state for idle hosts. |

The limit starts at 4 and doubles per round trip, so one client still reaches the whole window. It does
not apply while fewer than 32 requests are in flight, so it costs nothing at a light load, and any number
of hosts that only waste share those 32, or have one each. The same queue orders verification.

The backlog needs no eviction: an account may hold as much as remains free.

**Who pays.** The connection, not the author, since anyone can replay a request. That opened a new attack:
submit a victim's request first, behind one's own backlog. So a request is queued once for each waiter's
account. Anonymous connections share one account until the signature is verified.

**Load signals** omit what waits behind its own account's waste. Otherwise one host would switch off
hedges, early signing and snapshots for as long as it liked.

**Removals** had strict priority, which a host within its quota could use to stop issuance. They now get
every second turn.

## Measurements

Simulator, 8 to 12 ms between replicas, 15 honest requests a second, p99 59 ms without an attack. Processor time is free there.

| One hostile host | Before | After |
|---|---|---|
| Keeps 1,500 conflicting requests queued at each replica | 0 of 181 issued, 25 view changes | 181 of 181, p99 77 ms, none |
| Sends the same 10,000 to each replica once | p99 708 ms, 2 view changes | p99 76 ms, none |

With ten hosts (`go test -v ./internal/testing/sim -run TenWasteful`), the slowest certificate fell from 423 to
468 ms, with 2 or 3 view changes, to 82 to 93 ms with none.

**The price** is about three more round trips at the start of one host's burst. Seconds for
`septet-fleet sites -- --instances N --hosts H`, alternately, on 32 shared cores with a load average of 50 to 130:

| | Before | After |
|---|---|---|
| 20,000 requests of 3 hosts | 1.85, 1.61, 1.94 | 1.68, 2.20, 2.16 |
| 12,000 requests of 3,000 hosts | 2.64, 1.61 | 2.11, 1.49 |

**A wrong guess.** I expected at most 32 wasted requests per replica and round trip, 5,600 in the test,
and saw 7,148. A request that is sent to all seven replicas commits once and raises the limit at each.

## What remains

- Valid requests are not waste. While ten hosts asked for 60,000 certificates within their quotas, on
  loopback, the p99 of 30 other hosts was 522 ms (one run). They get the next turn in the queue, but
  signers serve in order of arrival. A third signing lane, for hosts with few requests, is not built.
- The event loop's shares and congestion samples go by key, so a host that rotates its key and keeps
  the old connections has several.

## A renewal behind service requests

Members time at most 16 requests for each peer. A leader that dropped one member's forwards, and proposed
its service requests just before they were overdue, kept those 16 in use, and nobody timed the renewal.
Control operations now have a quota of their own.

## The rules as built

| Class | Contents | Path |
|---|---|---|
| Control | replica renewals, rotations, key ceremonies, admin changes | own queue and connection; broadcast to all members, each of which forwards and times it; first in a batch; own signing nonces and goroutines |
| Removal | deregistrations, revocations | ahead of the host's own service requests, and of all others in every third turn |
| Service | certificates, registrations, enrolment | turns of up to 32 requests rotate among the host with the earliest certificate expiry, the next host with at most 8 requests, and the next of all hosts |

Requests of equal priority that arrive within 10 s leave in the order of the name trie, which keeps
the resolvers' syncs small during a burst.

A request is charged to the **account** of the connection that submits it: a host, or the key of an operator, admin
or member. Connections without an enrolled key share one account, until their request proves valid and new.
A granted [relay](../docs/relays.md) names the connection from which it has a request, and that account lies within the relay's share.

| Resource of one replica | One account's share |
|---|---|
| Backlog: 256 MiB, at 640 bytes or more per request | as much as remains free, so at most 209,715 requests; then a refusal with a retry-after |
| Further calls for one unanswered request | 8; a relay has 8 for the request's author and 8 for its other hosts |
| 128 concurrent log reads, and 1,024 listings of registrations | as many as remain free |
| Name syncs; at a relay, per key | one reply is built at a time, within the [rate limit](sync-overload.md#limits) |
| Verification, and the window | 4 requests at once; each success adds two, and each refused or repeated request takes two away |
| Reads, the event loop and writes; without an enrolled key, per source address | one turn for all its connections; beyond 10,000 refusals and 1,000 a second its calls wait |

The limit on the window applies only while 32 or more requests are in flight. While the accounts without a backlog, served in the last 2 s, are more numerous,
those with one divide what three round trips hold at 2,000 requests a second, and each gets at least 3. Accounts without a backlog may exceed the window by 16 together.

| Resource of one replica | One granted relay's share |
|---|---|
| Turns for verification and the window | Direct callers have every second one, and the relays divide the others equally. |
| Requests in flight | 64, which changes as an account's limit does, and is at least 32. A refused or repeated request keeps its slot for 100 ms. |
| Backlog | that of one account; each of its hosts may hold as much of that as remains free |
| Queries | 2,000 a second on a connection, where others have 200. Refusals never pause it. |

A relay signs nothing. A replica signs each permanent refusal of a relayed request with its signing key, over the genesis hash, the hash of the
request's encoding and a nonce that the host draws for the call. A temporary refusal is unsigned, since a relay could as well drop the request.
