# Three failing seeds that were blamed on the simulator

**Found by** a sweep of [100,000 seeds](../../random-simulation.md). A first repair (3851dcc) was reverted, since it exempted situations from the checks.
This one changes no check. Each seed became a test in `sim/faultmodel_test.go`, which was seen to fail with its fix taken out.

## 7324083: a late announcement raised a member's margin

A delayed `Announce` of a wiped process arrived after those of its successor. One member reported a margin of 2, and two stops then halted the cluster.

**Wrong guess.** The sweep's notes said that package transport does not produce this order. It does: a peer may have several inbound connections, and nothing
ordered them. Only the dialer waited for its old connection to drain, which a process that has ended cannot do. A late TCP segment, or a reader that was paused or held back, is enough.
So any message of an earlier process could replace newer state, until the next announcement.

**Fix.** The acceptor numbers its connections. Once one has delivered a message on a lane, an earlier one that has another is closed instead
(`transport.LateMessageOfAnEndedProcessDoesNotFollowThoseOfItsSuccessor`). The simulated network does the same and no more: such a message is still delivered until the successor's first,
and messages of one process are still reordered (`sim.LateAnnouncementOfAnEndedProcessDoesNotRaiseTheMargin`).

| Option | Why not |
|---|---|
| Ignore that member's margin for two poll intervals (3851dcc) | An exemption, and the product stays wrong. |
| A process counter in `Announce` | A wiped replica has no counter, and other messages stay unordered. |
| Close the old connection when a new one is accepted | A certificate renewal opens the new one before the old one has drained. |

The first form of the simulator's test passed without the fix. Its wiped member was still on the recovery channel, which lowers the margin whatever it announces.

**Cost.** One uncontended mutex for each peer message. Two processes with one key now close each other's connections. A restarted liar's first message waits for the read delay of its last invalid one.

## 7839029: a replica stopped after the last restart

An injected sync failure stopped r2 just after the history had healed the disks and started every replica, and the first key generation needs all seven. Under systemd it would
restart. The history now restarts a replica that has stopped by itself, but only once, and all seven must serve within the same minute (`sim.FirstBootCompletesIfASyncFailureStopsAReplicaAfterTheHeal`).

## 7090096: a short pause inside a long one

The second pause resumed the process for the checker, while the events that the first had deferred, one of them the end of a retired key's grace period, still waited.
Letting the longer pause win (3851dcc) suspends the check for longer. Instead the process now really resumes, with all its deferred events (`sim.ShortPauseInsideALongOneResumesTheTimers`).

With these changes to the simulator of 17dd522, all three seeds pass. For 7324083 that proves little, since its history now differs from the fourth second on.
