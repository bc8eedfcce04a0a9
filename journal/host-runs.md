# A backlogged host is served in runs

## Problem

The admission queue took one request from each host in turn. In a burst of 1,000 hosts, nearly every request of a batch then had its own
key term in the signature check, its own host record to hash, its own write, and a head that its host had not verified yet.

## Options

| Order | Wait of a host with one request, behind 143 backlogged hosts |
|---|---|
| One request a turn, as before | 286 requests |
| Runs of 32 | 9,152, or over 2 s. Not built. |
| The same, new accounts first | 64; but a stream of new accounts takes every turn. Not built. |
| Runs of 32, and a third turn for accounts with at most 8 requests, whose presence also ends a run | 2. Chosen. |

These waits are computed. A removal also ends a run.

## Results

Bursts of 160,000, alternately:

| | One request a turn | Runs of 32 |
|---|---|---|
| One contended machine, one run each: µs per certificate and replica | 149 | 127 |
| The same: the hosts' processor seconds | 55 | 44 |
| Separate machines, no resolvers: seconds | 13.0, 12.2 | 12.1, 12.7 |
| The same: p50, seconds | 6.2, 5.3 | 5.2, 5.0 |
| The same: processor seconds of the busiest replica | 36, 36 | 36, 35 |
| The same: slots | 538, 502 | 791, 924 |

I expected a tenth of the time, and on separate machines runs alone gained nothing. The rate was higher until one site had drained, but the burst
was [bound by its windows](burst-cost.md), and the leader spent the saving on more slots.
