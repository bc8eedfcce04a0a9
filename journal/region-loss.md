# A lost region leaves DNS through the endpoint queue

## Problem

A third of 100,000 hosts, with 333,000 endpoints, must leave DNS within 30 s while requests keep a p99 under 1 s. Their deadlines fall 17 to 21 s after the failure.
[Executing the marks](incarnations.md) took 6.5 s, in 82 batches of up to 249 ms, which left little margin for either target.

## Options

| Option | Verdict |
|---|---|
| Resolvers filter by a bitmap of pending marks, and execution moves the leaves later | It gains the 3 to 5 s of the queue. But every resolver fetches every mark, a filtered sample can be empty, and keeping a service's last endpoints needs the whole service. |
| A shorter timeout | It gives up the pause of 15 s that a host may make. |
| **The queue as it is** | The [pipelined executor](executor-pipeline.md) hashes beside execution, so only 8 µs an endpoint remain serial: 33 ms for a batch of 4,096. |

That figure is from a profile of `BenchmarkRegionLoss -hosts 100000 -instances 1000000` on a busy 32-core Xeon, which took 4.7 s with the hashing. No function has over a fifth of it, so I changed none.
The filter becomes necessary at about twice this fleet.

What did change was around the marks: [the detector's ticks, the wait for silent members and the threshold for abstaining](heartbeat-paths.md).

## Results

In the simulator a region with two replicas, a relay and six hosts leaves after 21.5 s. It is back 0.9 s after the cut ends, with one request for each process and none from the other regions.

With real processes at a sixth of the size (`SCALE=6 tools/fleet/measure-hosts h6 --resolvers 90`, one run on a busy machine), the last lookup with a lost endpoint came after 22.4 s, and requests had a p99 of 289 ms.
No live host was marked, and no host dialled a replica.

**Wrong guess.** The first run reported endpoints that never left. They belonged to services whose every instance was in the lost region, which keep them by design. The generator now exempts those.
