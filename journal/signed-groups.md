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

## A relay's windows follow its results

A relay had 2,560 requests at the replicas, 512 at each. At 35,000 a second, 17 relays then allow a request 1.2 s, which is about what it takes. A slow replica held as many as a fast one, and the last relays with a backlog could not take the others' part.
Both bounds are now the number of results in the last 2 s, and from one to three times the old values. By Little's law they grow until a request takes 2 s, and the excess waits in the replicas' fair queues, where a quiet host overtakes it.
A cluster that needs longer than 2 s has the old bounds. A host's own backlog keeps them too, since it is [better spread](busy-clients.md).

In the simulator, with r3 at half speed, 45,000 requests took 6.53 s before and 6.02 s after, in one run each.

## Together

`septet-fleet large --hosts 30000 --instances 300000 --resolvers 100 --relays 12 faulty-burst` on one idle machine with 32 cores, alternately. Both commits had the same other work.

| | Seconds | The leader's processor time, s | Mean of the five, s |
|---|---|---|---|
| Without the changes above | 17.0, 15.6, 15.4 | 37.2, 34.6, 34.3 | 34.9, 31.2, 30.9 |
| With them | 11.4, 11.5, 11.2 | 31.6, 30.5, 30.6 | 28.7, 27.7, 27.7 |

The first issuance, which the generator's window bounds, took 26.3, 19.3 and 17.8 s without them, and 21.6, 20.4 and 20.2 s with them.

## Later changes

- **A dense host behind a relay** had 512 requests there, and its share of the relay's window doubled in each round trip. Its 2,560 registrations took 2.9 s with sites 70 ms apart. Its bound now follows the results too, and the share triples.
- **A relay avoided a correct replica for 30 to 45 s** if a late copy won against that replica's backlog. One simulated burst on healthy replicas had 13 such demotions. A datacenter's relays then chose different replicas, and each certificate was signed 4.5 times in place of 3.
  A replica that has served any request meanwhile is now avoided for 2 to 3 s. Its requests still move at once. A liar that serves a few therefore gets up to 512 of a loaded relay's requests again sooner.

## Skipping the lookup of bundled requests, which was undone

It looked for each one, to drop replays. That was 1.8 s of its 30.5 s above, and 0.5 s of it on the loop. The origin has done the same a moment earlier, and the leader's cache of verified requests knows the copies that it has proposed since.
So in 4057c20e a leader that had sealed the last slot looked only for a request that it knows, and for those of a Forward or of [its own bundle](bugs/consensus/leader-repeats-its-own-bundle.md).

Nothing depends on that lookup for safety. Execution adds no entry for a logged request, and charges it to its sender. A faulty member could already make the leader propose requests that are refused, within the same allowance,
so it gains no work and cannot depose the leader (`TestReplayedBundlesAddNoEntryAndDeposeNoLeader`).

I undid this in 95502bcf, expecting the state's filter of recent requests to make the lookup free. The next profile had 0.8 to 1.0 s of lookups among the loop's 5.6 to 6.6 s, so it came back.
The filter answers only for a request that names a recent log size, and a sparse host's last head is probably older.

It is now undone for good. b31cca4c lets the filter reach back that far. The skip had also caused a bug, and its test had to allow one wasted request for each replay, where it again allows none.
The runs at full size from e47f07ec on had the skip. Removing it again cost nothing that shows: 300,000 certificates took 11.1 to 12.1 s, against 11.2 to 13.9 s with it.

## The hosts of a slow relay

A relay's decline had one figure, which said both how long a wait is normal and when to ask again. Late in a burst the first is long, so a slow relay's hosts asked their other relay only every 10 to 15 s, although that was idle.
The decline's reason now names a second figure, two thirds of the time until the backlog ends. An older host ignores it. In `TestHostMovesToItsOtherRelayWhenThatHasDrained` a host moves within 2 s of that end, where it took up to 15.
The gain in a real burst is not measured, since it needs a slow machine.

## A full batch waits for nothing

A batch has at most 1 MiB, which is about 2,650 renewals, and the next followed after 60 ms. That bounded any cluster at 44,000 a second, and at less when the leader's timers were late.
The leader now proposes at once if its pool holds as many requests as the last large batch had.

## The leader's loop

Three passes over each batch are gone, which were 0.6 s of a backup's 17.6 s of loop at full size, and about 0.3 s of the leader's 5.7 above. A timed request was compared with every digest of the last 17 batches, in place of the refused ones.
A batch was sorted by comparison, and its layout was built for each recipient. An entry replica also no longer looks in the log, every 10 ms, for 128 requests whose proposals have yet to execute. Nor does it repeat its check's lookup on the loop,
unless the log has grown, which was 0.4 s of the 5.7. None of these was timed by itself.

## At full size, and under overload

a4576973, with other work's cheaper certificates, took **31.4 s** on separate machines of which 1 to 9% was stolen, in one run. The three sites finished within 0.2 s, and half of the hosts after 17.7 s.
It ran at 14 slots a second, which is the bound on batches that was removed afterwards. The leader's loop was 90% busy, and the windows were at their 4,096 unexecuted requests for 63 to 85% of the time.

1661fbc4, without that bound, took **31.2 s** with 1 to 14% stolen. So its removal alone gained nothing: the windows bound at the same 38,000 a second. A request took 530 ms to its execution, the replicas used 2.5 to 2.75 of their 4 cores,
and the leader's loop was 77% busy. That commit had the leader's lookups on the loop.

Three fleets of `tools/fleet/measure-hosts h10` ran at once on one machine, first with one commit and then with the other. The second has other work too, and was offered a fifth more.

| | Commits that reached a caller | Quiet host, longest wait |
|---|---|---|
| 8ae55878 | 79, 77, 72% | 9.3, 13.7, 16.8 s |
| dced3c1e | 81, 79, 84% | 11.4, 7.6, 13.2 s |

The same commits took 19.5 and 18.9 s, and 12.1 and 16.9 s, for the burst of 300,000. The machine's host was busy, most of all in the last run.

## What failed

Each is one pair of simulated runs, and none is in the history.

| Idea | Before | After |
|---|---|---|
| A lagging replica's least window has a quarter of what is in transit | 6.02 s | 6.05 s |
| Its lag is subtracted from 4,096, and not from a limit above that | 7.13 s | 7.04 s |
| A relay's limit at a replica starts at 512, not 64 | 3.82 s | 3.75 s |

## Open

- The first 6 s at full size run at 60% of the rate. The hosts are still signing for 2.4 s of those, and every window starts from the rate before the burst.
- The 4,096 unexecuted requests of five replicas allow 38,000 a second at 530 ms, which is now the limit. The leader's pool takes 6,144 of each, and a larger one needs a larger allowance of waste.
  A member's 8 MiB of bundles end at about 10,000 requests a second. Batches that are 30 ms apart would shorten that time, for more slots; that is not tried.
- A host's receipts still have 1.5 to 2 heads in the simulator, and over 3 from a cold start. A group is split where a replica's window of the relay ends.
- The windows of accounts, of unanswered and of unexecuted requests remain separate mechanisms.
- Replies to a relay are not compressed, since their runs exceed one record.
