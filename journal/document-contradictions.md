# Thirteen contradictions between the documents of 17dd522

An independent reader found them while listing the promises. Each was compared with the code. The numbers are that list's.

| | Subject | Result | Evidence |
|---|---|---|---|
| 8 | No valid certificate is missing from the log, but a lost one stayed valid | Broken promise, fixed under state version 3: a loss revokes the dropped indexes. A loss that no CRL can list replaces the root. | `sim.RestoreUsesNoDroppedIndexAndRevokesTheLostCertificates`, `sim.LossThatNoCRLCanListReplacesTheRoot` |
| 9 | Stale names only on request, but `serve_stale_until` | Slip. Promise 3 had the exception, and promise 5 now names it too. | `agent.StaleNamesReplaceOnlyRefusalsAndOnlyUntilTheEndTime` |
| 10 | Dead hosts leave within 30 s, but a member did not vote for 42 s after a start or rotation | Broken promise, [fixed](bugs/names/names-restarts-keep-dead-host.md). **Open** with two liars and over 1,024 hosts after a key rotation. | `sim.RollingRestartWithoutPausesDelaysNoWithdrawal`, `liveness.KnownBugInvalidHeartbeatCountsAfterARotationInALargeFleet` |
| 11 | Pruning does not use wall time, but batch dates drive the log age | Slip in the clocks runbook, corrected. A replica's own clock is a second condition, so it can only delay pruning. | `state.ClockJumpAndReturnLosesNothing` |
| 12 | The log age does not advance in an outage, but by 20 s per batch | Slip in the cold restart runbook, corrected. The first batch adds at most `MaxAgeStep`. | `Parameters.MaxAgeStep` |
| 13 | A key is never registered again, but was forgotten after a week | Broken promise, [fixed](bugs/authorization/retired-key-forgotten.md) under state version 3. | `state.RetiredHostKeyIsNeverEnrolledAgain` |
| 14 | Delay by two faulty replicas: 158 ms, 297 ms, a quarter of a second, 320 ms or 3.5 s | Different quantities, and one slip. 158 ms bounds every request and 297 ms two withholding leaders, both without processing time. 320 ms is measured with it, and listed as a missed target. 3.5 s is the limit of a test, as its page now says. The changelog now says 0.3 s. | The sums in docs/latency-bound.md; `deadlineMargin`, `MaxDeferral`, `hedgeMargin` |
| 15 | Name changes within a second, but a p99 of 0.8 to 1.2 s | Slip: that range covers the cases with faults, and the changelog excepted only load. It now excepts faults too. An earlier correction to "about a second" was weaker than needed. | See below. |
| 16 | `GetCheckpoint` needs no quorum, but the log's signature does | Slip in docs/auditing.md, corrected: only signing a newer head needs one. That a confirmed entry could stay above every checkpoint was a bug, and is fixed. | `publicationTimeout` in `ingress` |
| 17 | Liars cannot make stale data look fresh, but can serve an old CRL at the distribution point | A limit that docs/roots.md had and the trust model omitted; both have it now. A stock client sends no nonce and asks one server, so no reply can prove to it that a signed CRL is the latest. | |
| 18 | Revoking a future-dated certificate has no deadline, or one lifetime of age | Omission in the clocks runbook, which now has the deadline. The state forgets a certificate by age. | `planRevokeCertificate` |
| 19 | No private key leaves its machine, but a replica's directory moves and a command takes two admins' keys | Slip. The sentence describes the deployment steps, and says so. The runbook for a compromised host names request files. Replacing a member moves no key. | |
| 20 | The margin for a resolver's slow clock is stated nowhere | Slip. The trust model now says 2%, which is 100 ms of 5 s. | `driftMargin` in `names` |

## Name changes

```sh
GOMAXPROCS=2 septet-fleet sites --json --setup-time 6s -- --instances 450 --rate 30 --hosts 60 --lookups-per-second 600
```

The p99 of 57 changes was 793 ms, and 973 ms with `--fault pause --fault-after 4s`. That is one run each, on a busy 32-core machine.
It agrees with a sync every 800 ms. The run with 1,000 hosts was not repeated.
