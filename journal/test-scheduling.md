# How many test clusters run at once

## Problem

Every package passed alone, but the first complete `go test ./...` failed three tests. The machine was
a VM with 32 virtual cores and up to 50% steal time. `go test` started all real-process packages beside
the simulators, every child had `GOMAXPROCS=32`, and the load average reached 570.

## Starvation or a bug

In two failures an agent's 10 s certificate expired. The agent has at least 4 s for a renewal. The logs
showed replicas' renewals taking 1.2 to 1.7 s. In both tests the agent had logged the new certificate,
0.7 s and 1.1 s before the expiry, and had not yet switched the files. No request had failed. The third failure
was the storm of 160,000 requests, which ran at 852 certificates a second while replicas missed the 1 s
limit of a freshness round.

One effect belongs to the product. `Identity` converts the renewal time to its boot clock with the time
of the seal, so a slow reply delays the next renewal by its own latency. That is seconds out of more than
two hours at the default lifetime, and it keeps the wall clock out of the schedule, so it stays.

## Options

| Option | Result |
|---|---|
| Longer lifetimes in the tests | Not tried: it would make the fault tests less strict and longer. |
| `go test -p 5`, with `-race -short` | Load average 973, since `-p` bounds packages and one package starts 17 clusters. No real-process package had finished when the run was stopped. |
| 10 machine-wide slots (file locks), `GOMAXPROCS=4` for children, no simulator beside them | Every test but the storm, which was not run, passed at 25 to 50% steal time in 370 s. Mean renewal latency by cluster was 0.04 to 0.26 s, and the maximum 1.7 s. |
| A lower priority for the simulators | Not tried: priority inside the guest does not reduce steal time. |

The three changes of the third row were made together, so their separate gains are unknown.

## Choice

One slot per 4 cores, for more margin than the run above had, and one per 8 under the race detector.
The minimum is 4, which is what `go test` runs on 2 cores, since a wait for a slot counts towards the
package's timeout of 10 minutes. Pinned to 2 cores, the slowest packages took 430 s (`renewal`), 353 s
(`restart`), 119 s (`sim`) and 90 s (`liar`).

The test of twenty lifetimes takes no slot. It lasts 260 s, and waiting 200 s for one brought its
package to 466 s and left the machine idle at the end.

The storm defaults to 500 requests per core, and CI runs it alone. Its assertions are unchanged, and
`-instances 160000` restores the full size.

Under the race detector all real-process packages passed once, in about 10 minutes. CI leaves
`clocks`, `dataloss`, `membership`, `renewal`, `restart` and `rotation` out of that step to save the time.

The race step also showed that the auditor's and mirror's unit tests gave their own HTTP server 2 s to
answer, and one auditor test missed that. They now allow at least 10 s.

## Restoring the original limits

A review of the tests' history found limits that had been raised after failures on the overloaded machine.
With the slots in place most were not needed: 29 scenarios passed with 10 s certificates, two at a time on 4 cores.

| Loosened | Now |
|---|---|
| Lifetimes from 10 s to 13, 20, 30 or 60 s; retention and clock errors with them | Restored on 16 cores or more. Smaller machines and the race detector have 20 s. |
| The backlog from 160,000 to 16,000 requests on 32 cores | CI runs 160,000 there. 20,000 on 4 cores, the same load per core, passed with 10 s certificates. |
| Five replicas instead of seven must be seen to renew behind it | Restored. |
| Progress means 5 certificates instead of 8 | Restored. |
| 4 instead of 10 certificates a second on 2 cores | Kept. |
| Six packages left the race step | One test each of four of them is back. The rest would add minutes. |
| The auditor's tests wait 10 s or more for their own server, not 2 s | Kept: a longer timeout gives a wrong success more chances, and no assertion changed. |

The first complete `go test ./...` on 2 cores took 27 minutes, with no package above 440 s, and failed two tests.
Both were faults of the system: see [voting-after-a-recovery.md](voting-after-a-recovery.md) and
[flooding-peers.md](flooding-peers.md). In the second run the backlog test, now at 20 s, shared its 2 cores with three
clusters and drained about 60 requests a second. The replicas renewed in time and the agent did not, so that test
now takes every slot of a small machine.

## One command for every package

At 846c52b0 the README's `go test ./...` failed on an idle 32-core machine, and CI did not notice, since it ran the unit packages,
the process packages and the backlog test one after another. `internal/testing/sim` and `test` ran into Go's limit of 10 minutes, and a chaos run of
four scenarios was killed at the harness's limit of 2 minutes, which is meant for one wait.

| Option | Verdict |
|---|---|
| Split packages until each takes under 10 minutes | A package's time includes its waits for slots, so it follows the total work and the machine, not the package's size. |
| Raise the timeout in `TestMain` | The go command kills the binary one minute after its own timeout. |
| Let the simulators take slots | The clusters mostly wait for certificates to expire, so the cores would idle. |
| **`-timeout 2h` in the README; simulators at the lowest priority on half of the cores** | They fill the idle time. |
| **Four serial chaos runs made parallel**, each with the harness's limit per scenario | They had preceded every parallel test of their package. The checker's limits are unchanged. |
| **One process and namespace per top-level test of `test/workloads`** | The tests share port 53 and had run in sequence. This replaces three hand-kept `-run` patterns in CI. |
| Name the longest packages first in the README's command | Not done: with 32 cores all have started within the first minute, and with 2 the total is the sum. |

Together, the whole command passed in 5.5 minutes on 32 cores that other builds were using too (load average 35 to 90): `sim` took 284 s,
`test` 186 s, and the longest, `test/audit`, 311 s. The changes were not timed apart.

Pinned to 2 cores and without root, it failed four tests. One needs root for a socket filter and is now skipped without it, and one took a message of Chromium's
own pages for the status page's. The other two were my mistake: with two slots each, two chaos runs shared the 2 cores, and one missed the checker's availability
limit while the other never became healthy. A chaos run now takes the slots of four cores, which is all of them on a small machine.

That still failed on 2 cores, because of [the chaos proxy](release-checks-version-4.md#what-they-found).
