# The tail of a cold restart

## Problem

After the power loss in [fleet-run.md](fleet-run.md), half of the agents were ready in 25 s and the last in 99 s.
I expected a timeout or a backoff: the client has a 30 s request timeout, a 30 s retry delay and a 16 s redial delay.

It was none of these. The records show:

- The tail belongs to machines, not to agents. The 24 slowest agents were the 12 on each of two machines.
- The first answer of such an agent's status listener came after 51 to 92 s in the three that I looked at, with 154
  to 158 of its 161 certificates delivered. The listener starts once every instance has started.
- The slowest machine wrote about 20 MB/s for 90 s, and was still reading at the end. Agents logged no failed request.
- "160,000 entries after 27 s" had counted seals and other requests. The log kept growing until second 99.

The agent started its instances in one loop. Each start read four files and their directories from a cold cache, in
sequence, while the instances before it renewed and synced up to 80 files at once. The loop waited behind those writes for
the disk and the processor. The CRL was distributed only after the loop, so most instances were also written
twice: with the old CRL, and then with the new.

## Reproduction

Twelve agents of 161 expired instances on two cores, as on one of those machines, against `septet dev`. Their
directories were on a newly mounted ext4 image, for a cold cache. The host was shared with other benchmarks. Times are
until the last agent is ready, and the versions alternated.

| Change, each on top of the last | Seconds | Agents' CPU seconds | MB written |
|---|---|---|---|
| Before | 15.9, 15.8, 15.3 | 27 to 29 | 490 to 614 |
| Start 32 instances at once | 9.0, 8.0, 8.6 | 15 to 18 | 266 to 283 |
| Do not rewrite an expired certificate for a new CRL in the first 30 s | 8.6, 7.4, 9.0 | 14 to 18 | 254 to 289 |
| Hard-link unchanged files | 8.7, 8.9, 8.2 | 16 to 17 | 275 to 283 |
| Do not verify a stored certificate that has expired | 6.0, 6.5, 5.1 | 10 to 12 | 277 to 283 |

With 24 busy loops on the same two cores, in place of the fleet's load and the other tenants, the first version took
45.6, 40.9 and 41.9 s, and listened only after up to 37 s. The last took 16.6, 16.2 and 18.5 s, and listened within 6 s.

The second and third changes gained nothing that shows here. The second is a precondition of the last, whose start is
so short that the CRL arrives before the new certificates. The third is for a new CRL, which rewrites every
instance of the fleet: 1,000 such writes took 1.1, 1.2 and 1.1 s against 2.0, 1.6 and 1.8 s.

The fleet has not been run again, so the target of 30 s is not shown.
