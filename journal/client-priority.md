# Replicas before clients

## Problem

With 40,000 hosts a healthy cluster changed its view four times in one run. A vote waited behind clients in four
queues: the runtime's poller, the Go scheduler (one goroutine per connection), the event loop (one FIFO with 512
client callbacks) and the link. Ten hosts within their quotas also raised the others' p99 to 3 s.

Figures are single runs unless several are listed. "Real machines" are seven 4-core replicas in three sites 20 ms
apart, with about 40 MB/s each and much steal time.

## One queue for the processor

`fairshare.Queue` orders reads, handshakes, the loop's client callbacks, writes and a relay's key checks. Each
priority gets three times the resource of the next, and accounts take turns within one.

| Option | Result |
|---|---|
| Strict priorities | Not built. A few hosts that flood refreshes would stop all requests. |
| One virtual clock for all accounts | Not built. Once 20,000 requests are due, a refresh waits behind them all. |
| Keep the goroutines, behind a semaphore | Not built. They must run to reach it, and still fill the runtime's poller. |
| **A second epoll instance, and workers** | Chosen, 071efec. `crypto/tls` resumes a read after EAGAIN; writes are buffered below it. |

Its effect on a vote's latency was not measured by itself. For 3,000 connections, dialled one at a time, with one echo each:

| Server | Live bytes per connection | Goroutines | Processor time per connection |
|---|---|---|---|
| Before | 11,900 to 11,980 | 3,003 | 0.98, 1.01, 1.04 ms |
| After | 7,310 to 7,350 | 5 | 1.11, 1.13, 1.15 ms |
| with P-256 | | | 1.05, 1.06, 1.10 ms |
| with session tickets, first dial | | | 1.15, 1.17, 1.19 ms |
| with session tickets, resumed | 5,820 | | 0.90, 0.93, 0.94 ms |

**A new connection got 12% dearer**, probably by its further system calls and thread wakeups. P-256 and resumption
were rejected: released agents use neither, released servers accept only X25519, and a burst's dials are mostly first
dials. Parsing the certificate was under 2% of the profile of both ends.

The collector's fixed 200% tripled every buffer. It now falls toward 75% as the heap nears a target. With a target of
850 MB, bursts from 1,000 hosts peaked at 1,004 to 1,042 MB, so it is 800 MB, which was not measured. Two collapsed runs
with 40,000 hosts reached 1,128 and 1,370 MB.

The new writer at first returned the shared buffer budget only when a connection was aborted, which was all that the tests
checked. Each queue above 8 KiB leaked its excess, until the server closed every connection with a long frame.

## Pacing the link by delay: built and removed

As in LEDBAT, the rate of all replies fell by 15% every 25 ms while the median queueing delay to the peers exceeded
5 ms, and otherwise rose by 2%, with a floor of 8 MB/s. It is complete at 4c99f5e and removed by ca5d7ff.

**My first signal was wrong.** The kernel's smoothed round trip read 5 to 15 ms on an idle link, presumably from
delayed ACKs, and pinned the rate at its floor. Timestamps in the peers' announcements read under 1 ms (8c015f2). On a
modelled link that carried only replies, the controller then used over 80% with a queue under 15 ms.

**My premise was wrong too.** I assumed that replies fill the link. With signed digests and 40,000 hosts, four sampled replicas sent
0.45 to 1.0 GB to their peers and 0.19 to 0.52 GB of sync replies. Pacing the smaller part drains no queue, and late resolvers ask again.

| Case | Paced | Not paced |
|---|---|---|
| `sites --bandwidth 4`, 2,000 hosts, floor 0.8 MB/s: p99, lookups refused | 2,164 ms, 21%; with a target of 25 ms 2,617 ms, 16% | 232 ms, none, at an earlier commit |
| The same later, with the peers' rate as a further floor, both at one commit | 19,327 ms, 63% | 9,194 ms, 23% |
| Real machines, 160,000 at once from 1,000 hosts, six of nine generators' reports | 13.7 s, 15.5 s | 14.9 s |
| Real machines, 40,000 hosts: generators that started their resolvers in time | 0 of 18 | 3 of 18 |

So nothing protects a vote on the link today. Pacing is worth another trial once the messages that syncs cause
between replicas are paced with the replies.

## Bulk hosts

Fair turns into the window are not enough, since the window holds two seconds of work. A fixed limit per account
would slow a lone dense host, and a lower target latency would let a slow leader shrink every window; neither was
built. An account with a backlog now keeps 3 requests in flight while more accounts with few requests finished in the
last 2 s than have a backlog. A storm of the whole fleet is the majority, and is not limited.

| p99 at 270/s with ten hostile hosts | Before, emulated sites, 300 hosts | After, real machines, 1,000 hosts |
|---|---|---|
| `connections` | 3,272 ms | 210 ms, while profiled |
| `bursts` | | 149 ms |
| `bad-signatures`; afterwards half of them `conflicts` | 131 ms | 166 ms |

No view changed on real machines. The columns differ in their machines, and there is no healthy run beside the second.
Its median was 100 to 106 ms in all three cases. A single interactive host is not protected from ten bulk ones.
