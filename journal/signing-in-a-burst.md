# What a burst's signatures cost and wait for

## Problem

On separate machines, a million certificates from 100,000 hosts waited 0.25 to 0.7 s for their signatures, where two round trips take 0.14 s. In the first issuance a replica spent 35 s of its 169 on signing,
although the bulk lane needs about 12 µs for a certificate. Each certificate was signed 1.2 times, so copies are no cause in a burst.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| The interactive lane stayed open. A host with ten instances mostly has at most eight unanswered requests, and those came just within the lane's 2,000 a second. | FROST3 and its nonces took 27 of the 35 s, for about 60% of the signatures. With two members paused, where the demand mostly closed the lane, they took 4.5 s. | While 128 targets that have requested the bulk lane are pending, and for a second after, an interactive target counts four times. The lane then closes above 500 a second. |
| A signer ran one bulk job of a coordinator at a time. Its limit of six counted a job once for each 32 targets, which is right for FROST3, so a session of 256 used all of it. | Each session has two jobs, and each waited for the previous one's return through the event loop. With hand-offs of 20 ms in virtual time, 6,144 targets took 1.06 s. | A bulk job counts once, since 256 targets take as long as 32 under FROST3. A nonce job computes 256. |
| A pool of 2,048 nonces and a window of 4,096 targets bound a coordinator to about 7,000 a second, at a refill of 0.3 s and a session of 0.6 s. | A coordinator waited for commitments for 5 s and for its window for 1.2 s of 83, at 3,000 a second. | Both are doubled, and so is the quota of unused nonces. With the previous row, those 6,144 targets take 0.28 s. |

Targets that have overflowed into the bulk lane are no backlog in the first row's sense. Otherwise one overflow at peak churn would keep the lane closed.

## With real processes

These are the first issuances of 100,000 certificates from 10,000 hosts in [the runs of the stalled signers](stalled-signers.md#with-real-processes). They last only 6 s, and the lane takes about half a second to close.

| | Old issuer | New issuer |
|---|---|---|
| Targets in FROST3 sessions, thousands | 47, 41, 35 | 13, 11, 10 |
| A replica's mean processor time, s | 15.7, 12.4, 11.2 | 11.2, 11.0, 10.5 |
| Time, s | 8.4, 6.9, 6.0 | 6.3, 6.3, 6.0 |
| Median from execution to reply, ms | 193 to 222 | 199 to 215 |

Other tenants disturbed the first two old runs, so the gain is about 6% of the processor time. Hand-offs are short on one machine, so these runs do not test the parallel jobs or the larger pools.

At the full size on separate machines, signing jobs and nonces took 8.0 s of a replica's first issuance at a4576973, against 34.6 s before, and 2.1 s of its peak churn against 8.3.
Those are single runs on different machines, and include the arithmetic for AVX-512. FROST3's group commitments fell from 20.6 s of the first issuance to 1.0.
With two members paused a request then waited about 0.32 s for its signature, at 6,000 to 7,000 a second for each coordinator, and that waited for commitments 1% of the time.

## Costs

- Beside a backlog, quiet hosts overtake it only up to 500 signatures a second at each coordinator, or 3,500 in all. Peak churn needs 220 at each, since a loaded replica takes no copies.
- A lying coordinator can waste 5,000 nonces a second of each signer in place of 2,500, which is 2.5% of a core. It can make one hold 32,768 opened targets in place of 16,384.
- A signer of the previous release owes at most 2,048 nonces and queues 8,192 targets. During an upgrade its pool so stays at the former size, and a competitor in a full window can be refused.

## What failed

With the doubled window alone, a member that refused every session was chosen again and again, and made the others compute 48,608 nonces for 16,384 signatures. A correct member's full window then cost more in the ranking
than the penalty of a refusal. A target now counts 50 µs in place of 100.

## Not built

| Option | Why |
|---|---|
| Open the nonces during ordering, as an early session does | A nonce must not be opened before its message is fixed, so the transcript would have to bind the proposals in place of the message. That changes the security argument to save one round trip, which a wider window hides. |
| Relay the openings before verifying them | It saves one hand-off, but a signer takes an invalid opening for the coordinator's fault. |
| Cheaper bulk arithmetic | `BenchmarkCluster` gives 10.5 µs for each signer, of which a nonce takes 4.3 and the check of the openings 2.6. No step offers more than 1 µs of a replica's 150. |
