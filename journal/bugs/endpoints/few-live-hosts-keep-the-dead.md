# Dead hosts stayed in DNS if few hosts were alive

**Found by** a review of the detector, and shown by two tests in the simulator.

**Symptom.** Five of six hosts died, and were in their service for over 2 minutes. With two liars that each omit two members from the heartbeats that they forward, four of six sufficed.

**Cause.** A member that heard fewer than a fifth of the hosts assumed a network fault, without any other sign of one.

**Fix.** One heard host now shows that the cluster is reachable. A delivered heartbeat reaches f+1 correct members, and the others believe those, so liars gain nothing by spreading heartbeats.
The fifth still applies where a member has a sign of a fault:

- The members have just heard nobody. The hosts return one by one after a cut, and the first must not condemn the rest.
- It hears only the hosts of relays, which usually run beside the replicas. The first fix lacked this, and a run at full size that stopped its hosts before its relays seems to have marked most of the fleet.
- It has just started, or has had an outage.
- Its link is congested, or 256 clients await a handshake or a read, as when all relays die and UDP is blocked.

| Option, on paper | Why it lost |
|---|---|
| A lower threshold | Liars triple any threshold, and a fleet can shrink below it. |
| Abstain while the number of heard hosts rises | Liars can withhold two thirds of the live hosts from three members, and release them slowly. |
| Never abstain | A cut of the whole fleet would cost two entries for each process, and the first host to return would get all traffic of its service. |

**Cost.** A live host that is cut off looks like a dead one. If over four fifths are cut off while some are not, they are now marked after 21 s, as a smaller part always was.

**What remains.** The death of the last host cannot be told from a cut of all, so its mark waits up to 10 minutes. A service keeps its marked endpoints anyway, unless a command has registered another.
While four fifths of the hosts are dead, a flood of connections still adds 2 minutes, and so do survivors that all run relays.

**Tests.** `sim.DeadHostsLeaveIfFewerThanAFifthAreAlive` and `sim.LiarsDelayNoMarkIfMostHostsAreDead` were expected failures. `sim.FirstHostThatReturnsAfterACutOrAnOutageMarksNoOther`,
`sim.CutOfAllHostsButTheRelayMarksNone` and `liveness.MemberThatHearsFewHostsAbstainsOnlyWithABacklog` cover the signs.
