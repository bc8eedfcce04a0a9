# Checking recoveries, hostile hosts and relays from outside

Admin recovery lost entries and one host stopped issuance while every chaos run passed: no scenario had either.

## A loss that admins have signed

Such a recovery forks the log on purpose, so the checker has to accept that fork and no other.

| Option | Result |
|---|---|
| Check the records before and after separately | Not built: nothing would show that the kept entries survive. |
| Excuse every head above the signed size | Not built: survivors keep prepared batches. One recovery to size 545 kept larger heads. |
| Excuse a head above the signed size that the final log lacks, if a client got it during the loss | Chosen. Its quorum is still verified, under the epoch of the signed size. |

Wrong guesses:
- A dropped answer cannot be dated by its size. Counting it as the signed size gave 43 false freshness violations,
  because the kept batches looked newer. It must now expire before the loss ends.
- The loss does not end when the cluster serves. An abandoned replica that starts serves its last checkpoint
  until a peer proves the recovery to it.

The runner's first write committed 0.4 to 1.2 s after a recovery without a loss (8 runs), and 3.4 to 6.4 s after one
with a loss (5 runs). In the one whose logs we read, the replicas committed within a second, so the rest is in
the client, which asks for recoveries every 3 s.

Seed 21 killed the survivors 120 ms after a resharing. They held its batch but not its head, and the learners
refused the recovery. Learners now count the sharing that a survivor has executed.

## Hostile hosts

They write frames directly, since the client's flow control is what a hostile host would remove. In a chaos run they
bypass the proxies, which would otherwise be what is loaded.

`septet-fleet storm --instances 1620 --hosts 100 --rate 270 --hostile-hosts 10 --hostile-behaviours NAME`, once each,
with `GOMAXPROCS=2` for each replica, at a load average of 68 to 93 on 32 cores. Only the large differences mean anything.

| Behaviour | Hostile requests sent | Committed | p50 of the others | p99 |
|---|---|---|---|---|
| none, before and after | 0 | 0 | 23 and 64 ms | 116 and 259 ms |
| `bad-signatures` | 66,560 | 0 | 59 ms | 401 ms |
| `conflicts` | 48,128 | 35 | 82 ms | 236 ms |
| `connections` | 92,160 | 38,124 | 1,053 ms | 3,137 ms |
| `bursts` | 60,000 | 37,353 | 1,032 ms | 2,886 ms |
| all four | 59,984 | 25,146 | 333 ms | 1,124 ms |

No request failed and no view changed. Valid requests within the quota cost the other hosts most.

## Relays

A proxy ends the client's TLS in front of a real relay, so the relay needs no code that lies. A resolver
skips a failed relay for 4 to 32 s, so each fault first waits until replies pass through the proxy again.
The relay has its own recorder, which leaves the other three recorders' load and partitions as they were.
