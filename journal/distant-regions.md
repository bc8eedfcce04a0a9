# Distant regions: a load is a rate, not a count

## Problem

Replicas took hedges and signed early only with fewer than 64 requests in progress. That was tuned for 270 requests a second and sites 20 ms apart. At 1,500 a second and 70 ms,
distance alone keeps hundreds in progress, although the processors are three quarters idle. The same count lengthened the leader's deadline by 128 ms and a bundle's round trip.

## Results

The simulator, with 21 relays, 1,500 hosts, 1,500 requests a second and sites 70 ms apart. The fault starts after 1.5 s of a run of 4.5 or 5 s, so a stall weighs far more than in
a long run. One seed; p99 and the slowest request, in ms. The first column had 99 host keys and the others 750, which accounts for part of the healthy gain.

| Fault | Before | Light up to 4,000 a second in transit | The deadline ignores requests in transit |
|---|---|---|---|
| None | 350; 498 | 237; 291 | 239; 311 |
| Both replicas of a site discard requests | 1,298; 3,787 | 337; 2,277 | 239; 304 |
| Both are paused | 1,350; 2,800 | 343; 1,803 | 325; 550 |
| The leader and its successor are paused | 2,974; 4,299 | 920; 1,106 | 757; 853 |
| Both delay proposals by 200 ms | 1,008; 2,614 | 1,116; 1,203 | 844; 898 |

The last column also has later changes of the relays, and I did not find which ended the outliers of 2 s. Once a faulty leader is replaced, p99 is 240 to 310.
Hedges cost a replica about 0.2 of a core at this rate.

## Details

- Only requests in the window count as in transit. My first rule raised the whole limit, and then a replica with a real backlog took hedges.
- The deadline covers a bundle's round trip only after this member has sent one, and not for a repetition, which would extend it just when the leader is late.
- Sending no bundles at a light load gave 623; 742 and 671; 759 in the last two rows. It was dropped, since the leader then sends a stall's whole backlog to six members.
- A window with fixed room for the requests in transit gained nothing. On starved machines the measured round trip includes the wait for a processor, and the window oscillated.
- Beside a busy fleet, a host with a backlog had 3 requests in flight, which is 15 a second at this distance. Such hosts now divide what 2,000 a second keep in transit.
  Mass revocations showed two more causes. Such a host's hedges were taken by every replica, since its queue is no load. And a cancelled copy of a removal, which is never dropped, counted as waste.
- The interactive signing lane held 127 targets, and moved the rest to the bulk lane, which takes two more round trips. Its quota bounds the rate anyway, so it now holds 511.
  At 1,800 a second through six relays, the healthy p99 of each quarter second fell from 240 to 310 to about 170.
- A caller that also syncs left at most 32 requests unacknowledged, or 450 a second at 70 ms. A relay whose local replicas had failed fell behind. It now gets 32 for each 10 ms of its least round trip.
- An account's limit now triples in a round trip, where it doubled. Each round costs a burst 200 ms at this distance.

## With real processes

`septet-fleet sites --round-trip 70ms --relays 9 -- --rate 1500 --hosts 3000` on an idle 32-core machine, one run each, without lookups. Times are in ms.

| Fault | Seconds | p50 | p99 | p99.9 | Slowest | Longest stall |
|---|---|---|---|---|---|---|
| None | 10 | 163 | 248 | 321 | 357 | 190 |
| The leader and its successor are paused after 5 s | 40 | 193 | 365 | 730 | 863 | 302 |
| Both replicas of a site discard requests and withhold shares after 3 s | 15 | 167 | 235 | 319 | 326 | 203 |

One view change delays about 0.4 s of requests beyond 400 ms, so a run much shorter than 40 s has it in its p99: 772 in 15 s, on a busy machine.
