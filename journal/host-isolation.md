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
