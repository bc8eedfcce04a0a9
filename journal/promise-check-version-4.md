# Checking the promises under state version 4

Somebody who had not written the code listed what the brief and the manual promise, recorded clients, and checked the records.

## Method

The chaos run had only Go clients, so no record had passed through an agent, a relay that lied for more than 6 s, or UDP.
Extending it was quicker than porting an outside checker of state version 2, and its replay of the log already shares no code with the system.
`--agents` adds three real agents, whose workloads use only stock libraries: DNS, HTTP, gRPC, files and `septet run`.

Those answers have no head. The checker replays the final log into the versions of each service, and finds the last version that an answer matches.
Addresses are random, so that version dates the answer: it is stale if any client held a later head 5 s before the end of its TTL.
The index of a write that started later bounds the log from above, which gives the versions that were certainly current during a workload's life.

Two other checks are not in the repository. One ran agents and relays whose `time.Now` a build overlay stepped by up to a year every 25 s.
The other tried about 40 commands on `septet dev`; the table calls that *by hand*.

**The checker can fail.** Of 17 single corruptions of a real record, such as an old DNS answer, one bit of a certificate or another JWT's signature, it found 16.
It excused an expired JWT during an outage, and no longer does. `TestCheckFindsEachViolationOfAnAgent` keeps such cases.

## Records

`tools/check-promises SEED` takes 8 minutes. Each run had 32 cores that other work loaded 2 to 9 times over.

| Commit | Seed | Faults | Writes | Go lookups | DNS and Consul answers | Credentials | JWTs | Result |
|---|---|---|---|---|---|---|---|---|
| ab0bd740 | 22 | 138 | 29,572 | 186,504 | 124,204 | 23,421 | 3,964 | passes |
| ab0bd740 | 23 | 145 | 28,329 | 189,092 | 124,151 | 23,215 | 3,768 | **fails** twice |
| 6a1113fa | 24 | 162 | 28,241 | 177,622 | 119,894 | 22,206 | 3,698 | passes |
| 416ea4dc, the release's code | 25 | 145 | 28,098 | 174,512 | 118,322 | 22,011 | 3,741 | passes |

Seed 23 showed finding 6. Also, two certificates of 15 s were renewed 0.3 s after their end: shortly after an outage, commits took 3 to 6 s and the view
changed four times, at a load average of 260. Nothing separated the machine from the system as the cause. The other findings are from earlier records.
No answer was staler than 4.896 s with its TTL.

## Verdicts

| Promise | Verdict |
|---|---|
| **Brief** | |
| A certificate has a receipt that five cosign, and stays at its index. Any two heads are consistent. | holds, apart from a signed loss |
| A lookup is at most 5 s behind, with its TTL, or is refused: in Go, DNS and Consul's API. | holds |
| Replica keys change only through the log. No certificate, CRL or JWT is outside it, after a cold restart too. | holds |
| Without a quorum no write commits, and signed data stays readable. | holds; Consul's API answers 200 after 3 s and registers later, as documented |
| Two lying, killed or emptied replicas fail no call. A call commits at most once, and never after a rejection. | holds |
| Replicas, relays and agents start in any order after every certificate has expired. | holds |
| Storms, 200,000 lookups a second, 90 days of log | not checked here; see [performance.md](../docs/performance.md) |
| **Relays** | |
| Lying relays forge no receipt, rejection, name or CRL, refuse no lookup, and get no live host marked. | holds |
| They delay a request by at most 10 s, and no certificate expires behind them. | **was violated**, 1; holds |
| A CRL reaches the files behind them. | holds; it took up to 11.5 s |
| **Recovery** | |
| A recovery keeps every confirmed entry. A signed loss drops only its range, and the CRL lists that. | holds |
| Agents and Go clients verify it and resume, also behind relays that replay the dropped branch. | holds; **was slow**, 2 |
| **Hosts** | |
| An agent's restart withdraws no endpoint of its configuration, of a job or of Consul's API. | holds |
| A dead host leaves its services within 30 s. Its instance then moves, no sooner, and its certificate is revoked. | holds; moves took 19 to 22 s |
| Files and the Workload API have a logged, valid certificate with its key, names, lifetime, roots and CRLs, also during a root rotation. | holds; after an early `root retire`, within a second |
| With a wrong clock a host still looks up and renews. | holds for names and files; **was violated** for JWTs, 3; **overstated**, 4 |
| A certificate of any lifetime from 10 s is usable on a correct host. | **violated**, 5 |
| **New interfaces** | |
| `septet run` starts its command with a certificate, keeps its name, and withdraws it within 5 s of a kill. | holds, outside the 6 s after an agent's restart |
| It refuses configured, registered and ungranted instances and names, with the documented exit codes. | holds, by hand |
| Consul's API needs its token, refuses other calls, follows TTL checks, and ends a blocking query without a quorum. | holds, by hand |
| It shows an instance of a down host as `critical`. | **overstated**, 6 |
| An RSA certificate is logged, has only granted names, and verifies, also after a recovery and with two members replaced. | holds |
| A JWT is logged without its signature, has the requested claims, and is served only while it is valid. | holds |
| A revoked instance, another SPIFFE ID, a 33rd audience and a group without the grant get no JWT. | holds, by hand |
| A namespace has its own DNS names and SPIFFE IDs, and patterns do not cross it. | holds; the patterns by hand |
| `septet fleet` reports refusals and needs no quorum. `instance explain` proves nothing without one. | holds, by hand and without liars |
| ACME, Kubernetes, OIDC discovery, aliases, health checks, clones, quotas, pruning, disk faults, power loss, the upgrade, nine members | not checked here; each has its own tests |

## Findings

1. Behind relays that dropped requests, writes timed out at 20 s and certificates expired. A replica called its load heavy once commits took about 300 ms,
   which is normal for three regions, and hosts then kept waiting. [Dial grants](dial-grants.md) replaced that probe. Lies of 6 s without UDP had hidden it.
2. After a signed loss with two members down, a Go client completed no write for 14 to 21 s. A call from before the outage spent every dial on the dead members. That is fixed in `net/calling`.
3. [The agent dated JWTs by the host's clock](bugs/agent/jwt-cache-uses-host-clock.md).
4. On a host that is ahead by 40% of a lifetime, the Workload API and `septet run` refuse valid certificates. The [trust model](../docs/trust-model.md#hosts) says why, and the recorder omits those calls there.
5. [A short certificate of a fast leader is not yet valid](bugs/authorization/short-lifetime-not-yet-valid.md). That stays open, and the runs now use five times the skew.
6. Consul's API showed the only instance of a service as passing after its host was marked down. The name trie keeps such endpoints on purpose, and does not say
   that they are down. The manual had promised `critical`; it and the checker then got the exception, until [state version 5 fixed it](bugs/connectors/listed-consul-passes-dead-host.md).

**Wrong guess:** that the delays of 1 came from the overloaded test machine, and that the checker should excuse them. For ten minutes it did. The machine was only the trigger.

## Open

- A revoked certificate left the CRL once a wrong, later clock had passed its end, and the checker allowed it. [State version 5 fixes that](clock-corrections.md).
- The recorder has no ACME client, no blocking query and no pod. Its hosts share one source address, and no partition affects agents or datagrams.
