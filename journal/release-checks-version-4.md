# The checks before the release of state version 4

They ran on one 32-core machine that other work loaded two to ten times over. [The record of the promises](promise-check-version-4.md) has its own file.

## Results

| Check | Commit | Result |
|---|---|---|
| All 15 chaos scenarios of that commit, seed 4701 | 83329d92 | passed |
| 80 seeded bugs | 83329d92 | 78 caught, and 2 survived |
| 123 regression scripts of 17dd522's bugs | 83329d92 | 116 hold unchanged, 2 hold when ported, and 5 cannot run |
| `sweep -recovery -first 41000000 -count 10000` | 83329d92 | one failure, of the test |
| `sweep -relays 3 -first 42000000 -count 2000` | 83329d92 | no failure |
| `sweep -first 43000000`, 787 seeds | b4a83da8 | no failure |
| `sweep -first 44000000 -count 8000`; `-relays 3 -first 45000000 -count 1500`; `-recovery -relays 3 -first 46000000 -count 500` | 416ea4dc, the release's code | no failure |
| The loaded upgrade from 846c52b0, with an audit of the whole log | each CI run | `test/upgrade` passes |
| `tools/fleet/measure-floors`, alternating three times with 83329d92 | 17d66f20 | every floor holds. The median p99 on loopback is 20 ms against 17, and the others differ by under 2 ms |

## What they found

**Two seeded bugs survived, each because a later change had added a second guard.** No test then needed the first.

- A host that believes a relay's forged rejection. The test had one host, which avoids a relay after its first forgery, and only one kind of forgery in four has signatures. `sim.NoProcessBelievesAForgedRefusal` starts 16 processes.
  This cause is inferred: the new test catches the bug, and I did not trace the old one.
- A late acknowledgement of a heartbeat. A clamp for starved hosts had taken over from the limit that the bug removed. Each now has a test and a seeded bug.

**Seed 41004920 did not recover.** An honest member lost its WAL after it had signed the link, one liar was a learner, and the other spoiled its votes. That is three faults. The command said to abandon the members that do not vote, and the simulated operator
had no such step. It now takes it, but only if honest learners keep the honest voters below a quorum for 30 s. The seed then passes at the same commit, and a second reader found the test as strict within the fault model.

**The scripts.**

| Script | Why it did not hold or run unchanged |
|---|---|
| `known-k19-host-postpones-root` | It stays at state version 2, whose rules are frozen. It holds when it raises the version to 4. |
| `restore-member-add-stalls` | A recovery no longer loses the `member add`, so its repetition is refused. It holds when that refusal is allowed. |
| `liars-costly-batches`, `liars-empty-batches`, `signing-backup-adds-seals` | They patch source that has changed. The liar has their behaviours, which `liar.EachBehaviourCostsBoundedTimeAndNoWrongAnswer` runs. |
| `restore-old-agent-crl-frozen`, `restore-old-recover-command` | They need a program or a token of ef92d7e, which is now refused. |

**Four chaos tests failed on two cores without root.** I first blamed the other work on the machine, and then the rate of writes, but a fifth of that rate took nearly as much processor time. On two idle cores a run of nine replicas still stalled, with
five of its six minutes in the kernel. The proxy read every descriptor of every process for each new connection, so reconnections starved the replicas and caused more. Connections now share a scan, and the four tests pass there.

## Golden data

`test/golden/testdata/v4` has a recovery link, incarnations and a mark, a moved instance, labels, a namespace, a P-521 key, a short lifetime, an RSA root with extra names and a JWT. The stored cluster `version4-recovered` has a recovery with a loss.
Both were written by 83329d92. The one later change of a rule, [the endpoint queue's](bugs/endpoints/shared-instances-fill-the-queue.md), gives the same results for them.

## Open

- The whole of `go test ./...` has not passed on two cores in one run. That run takes about two hours. It was stopped after the unit tests, the simulator, `test/audit` and `test/datacenter` had passed, because it had its own directory
  for the locks of ports, and so collided with other tests.
- The seeded bugs and the scripts were not repeated after the last changes of windows, dial grants and the leader's deadline.
