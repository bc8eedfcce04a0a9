# Comparing with peers, and the agent's memory

## Making the comparison fair

`tools/peers` runs the peers' released programs and speaks HTTP and DNS to them, so it adds no module
to `go.mod`. Figures are medians and ranges of three runs on a quiet 32-core VM.

**CometBFT** gets the same 7 × 4 cores, no commit timeout, no flush throttle, 1 ms gossip sleep, no
indexer and an in-memory application. Its transactions are unsigned and its client verifies nothing. At
270 a second its p50 was 31 ms (28 to 46) and its p99 45 ms (39 to 80), faster than the 39 and 90 ms of
the first survey. Septet had 10 ms (8.8 to 20) and 22 ms (18 to 35). The ratio of p99s was 0.44 to 0.50,
so the goal of one half is met with no margin. The worst run of both sides was the first, in which the
VM's processors waited 181 s in all for the host, against 1 to 6 s in the others.

**step-ca** has two candidate calls, and the choice decides the verdict, so both are reported. `/sign`
certifies a new key and name from a token, as a Septet request does: 3,518 a second (3,010 to 3,658).
`/renew` reissues the certificate of an open mutual TLS connection with the same key: 8,198 (7,114 to
8,369), nearly twice the best of the first survey. Septet's 10,580 (9,116 to 11,245) is 3.0 times the
first and 1.3 times the second, on seven times the cores. Per core, step-ca wins either way.

The storm generator needs 91 to 104 CPU seconds for 160,000 requests. On the four cores that the
replicas leave it would alone take 23 s, so it shares all 32.

## The worst gap between interfaces

At 1 and 100 instances the key type does not matter to the client. Through the command line and the agent, RSA is slow, but
that is key generation, which the client's timing excludes.

The gap was memory: one agent with 160,000 instances peaked at 4 GB. I guessed that the cause was
identities that had generated a key, and grown their stacks, before waiting for one of the client's
1,024 request slots. Making them wait first changed little. At 40,000 instances, alternately:

| | Peak memory | Time until ready |
|---|---|---|
| Parent | 1,121 MB (1,070 to 1,135) | 6.0 s (5.6 to 6.1) |
| Waiting first (51a0e4e) | 1,016 MB (989 to 1,059) | 5.9 s (5.9 to 6.4) |

At 160,000 instances, single runs with other key types still peaked at 3.9 and 4.1 GB, so the gap is
open. The change stays because a queued update no longer spends its timeout. A trace at 8,000
instances showed the real cost: each identity keeps a goroutine with an 8 KB stack and about 6 KB of
live heap, which the collector doubles. One scheduler for all identities would remove the stacks. It
was not built at first: an agent with 100 instances peaked at 37 MB, and a dense host has 160. For what was
done later, see [agent-memory.md](agent-memory.md).

## At 02a136bb

`tools/peers/run -duration 8s -dns-duration 2s -step-ca-instances 48000`, part by part on one 32-core AMD EPYC VM. Figures are medians and ranges of three runs.

| Comparison | Septet | Peers |
|---|---|---|
| Certificates a second | 36,100 (26,700 to 38,100) | step-ca `/renew` 5,800 (5,300 to 9,000); `/sign` 3,410 (2,780 to 3,560) |
| p99 at 270 a second, ms | 16.7 (13.5 to 33.8) | CometBFT 40.7 (37.6 to 41.5) |
| DNS queries a second on one core, 256 sockets | 139,700 (139,000 to 141,500) | NSD 132,500 (132,100 to 136,500); CoreDNS 43,300 (42,100 to 46,700) |

Other tenants disturbed the first row. Its medians give 6.2 times step-ca's renewals, and its best runs 4.2 times. The goal of 7 is missed either way. Septet's and NSD's DNS rates are both 40% below the earlier machine's.
