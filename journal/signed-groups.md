# A host's signed group travels together

## Problem

A certificate from sparse hosts cost a replica 135 to 160 µs, and one from dense hosts 61. A host signs its ten renewals with one signature, and a relay was meant to start up to 16 of them in a turn.
But a full window has only the slots that the last replies have freed, and an account could take half of those. So in a long burst each host got one or two slots in each round.
Its requests then reached different replicas, batches and heads, seconds apart. Each piece cost a signature check, a path in the trie of hosts, a head's verification and a packet.

The entry replica split what was left. It took one request of each relay in turn, and a sparse account ended every run. Its queue of arrivals also forgot an idle relay every 10 ms, so that each relay and account began again at 64 and 4 requests.

## Design

- **A relay starts a turn only when the window has room for all of it.** It keeps 32 of its slots free for that.
- **Turns follow deficit round robin.** Whole turns in plain round robin would make one round as long as the backlog, and a quiet host would wait for all of it. An account now gains one request of credit in a round.
  The initial credits are spread evenly, so a round serves a tenth of the hosts completely. A quiet host waits for one request of each other host, as before. Beside dense hosts that was 16.
- **A relay verifies the replies of one frame in a few jobs, by host.** Each reply had a job of its own, and so its own turn of the loop, its own frame to the host, and its own frame with the next request.
- **An entry replica does not interrupt a relayed account of up to 32 requests.** The relay then skips as many turns, and the direct callers get as many, so the shares are unchanged.
- **It remembers an idle relay's limit for 10 s.**

| Not built | Why |
|---|---|
| Weighted fair queuing by finish tags | A quiet host would not wait at all, but its virtual time needs a second heap of the accounts that have been served. |
| A list of turns for each size of group | One dense host would have as large a share as all small ones together. |
| Runs for direct callers too | They would undo the [sweep](backlog-sweep.md), which has no effect behind relays. |

## Gain

`go run ./internal/testing/sim/burst -hosts 3600 -requests 36000 -relays 1 -cores 1 -fault pause`, one run each:

| | Seconds | Distinct heads in a host's receipts | Copies that replicas were offered |
|---|---|---|---|
| Before | 6.10 | 3.0 | 4,831 |
| After | 4.88 | 2.0 | 2,170 |

## A backlog did not pass paused replicas

A trace of the relays' calls in that run showed 770 of their 2,560 requests waiting for a connection, beside three idle replicas. A call whose chosen replica had a closed window could go only to a connected one, and a relay keeps three connections.
A paused replica's window stays closed, and its connection lasts for 10 s of silence. So a relay could have a single working replica for those 10 s. A call may now dial another replica once any is full.

A declined copy also reset the window of the required attempts to 1, which costs a distant replica eight round trips. The copies now have a window of their own.
