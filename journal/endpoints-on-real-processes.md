# An independent attack on endpoints, on real processes

## Question

The simulator checks that DNS converges to what live processes want. Does that hold for real agents, relays and replicas, when someone who wrote none of the code
tries to have a live host marked down, or a dead one kept?

## Method

I read `replica/liveness`, `names/heartbeat` and `host/reconcile` whole, and wrote a soak test. It asserts the 30 s, so CI does not run it:

```sh
go test -tags soak ./test/relays -run RandomFaultsOfProcesses -v -timeout 1h -soak-seed 1 -soak-duration 10m
```

Twelve agents each repeat random faults, and a thirteenth answers their DNS queries, ten a second for each. Every answer must be one that the current step allows.
Every 50 s two replicas and all six relays change their lies. Half of those periods end with an outage of 2 to 41 s: three replicas are paused, or all are killed, with or without the relays.

## Results

Three runs took 10, 14 and 20 minutes, the second without outages, at load averages of 65 to 340 on 32 cores. They had 48 periods of lies and 16 outages.
**No live host was marked, no dead one stayed for 30 s, and no earlier address returned.** Times are in seconds until the answer, from the step or from the end of an outage.

| Step | Count | Median | Longest |
|---|---|---|---|
| A restart after up to 5 s; a pause of 12 s | 101; 100 | never absent | |
| Four restarts within 4 s, each with another address | 74 | 2.7 | 15.1 |
| The mark after a kill or a pause | 184 | 22 | 27.9 |
| The return after a pause, or with another address | 184 | 1 | 13.6 |
| A clone takes over, beside a running or a paused original | 187 | 1 | 18.6 |
| The clone dies, and the running original's address returns | 85 | 21.3 | 27.6 |
| The clone dies beside a paused original; that resumes | 102 | 22.5; 1.4 | 27.8; 15.4 |
| An instance moves from a paused host, which then returns and is refused | 89 | 29.2 | 53.9 |

The second run failed once, by a fault of the test. An original that an earlier clone has displaced has an incarnation of its own. Its mark came 0.5 s after the
clone's, and its address showed meanwhile, 22 s into its pause. The step now allows that address, within the same 30 s.

## What reading found

[Liars could delay a mark with an expiring vote or a replayed nonce](bugs/endpoints/liars-spoil-polls.md). No behaviour of the liar had taken part in a poll other than by
accusing or by silence, so the soak test would not have found either. It now has both.
And [one host could delay the withdrawals of all others](bugs/endpoints/shared-instances-fill-the-queue.md) by about 1,000 batches.

| Further attempt | Result |
|---|---|
| A lying leader ages the votes, delays the mark, or floods (ten combinations in the simulator) | The mark took at most 21.6 s. |
| Liars suspect every host and never poll | They delay it by their two turns, 2 s. |
| A relay makes two rows equal and replays the first one's acknowledgement | On paper it gains at most 2 s once, and needs the exact millisecond at three members. |
| A relay serves a listing from before the opening, which stops the heartbeats | On paper the next opening starts them again within about 14 s. |

## The three marks of a cold restart

[One run at the full size](fleet-cold-start.md) marked three hosts after 33 s, which is the earliest time for a host that is never heard: a quorum after 7 s, then 24 s and a poll. Its logs are gone.
I repeated it with 2,778 hosts in each of three shards, as there, at a load average of 340, and logged each host's start and each delivered heartbeat.

- The shards got a third of a core each, and started their last hosts after 31, 49 and 50 s. Over 4,000 hosts were in polls that were logged after 29 s. So a starved generator does cause such marks.
- Hosts that had started were unheard for up to 40 s, in four to six rounds. A round then took about 7 s, so their event loop was as good as paused. The first issuance of that run marked 16 live hosts.

I found no way to have a host marked whose loop runs. Which of the two cases the three hosts were stays unknown. The generator now reports its last host's start: later runs
at the full size had it at 8 and 12 s, and no mark.

## The large fleet's checker

It [called 517 answers wrong](large-fleet-on-separate-machines.md#what-failed) after a stall, and was then changed on an inferred cause. I restored the earlier check, ran `churn` with 2,000 hosts, and paused three replicas for 46 s.
It called 84 answers wrong. For each, a replica's log had an earlier removal of that instance below the answer's head, and the receipt was that of a repetition. So the cause is real.

The present check accepts an early absence only for an instance whose owner has already sent two removals. Before the first receipt it has always accepted that.

## Tests that are gone

299 tests of 846c52b0 have no successor of their name. I compared them by group with the present names, and read the old test and today's code where no successor was evident.
The groups went with their mechanism (dated recoveries, the redo log, sender fallbacks, reload signals, declined dials, the nonce reserve, the reply pacer), or were renamed or merged. I found none to restore.

## Open

- The soak test has no Go programs, health checks, key rotations, recoveries or hostile hosts.
- Its hosts are never cut off, and UDP always works.
