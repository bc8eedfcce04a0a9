# A registration dropped a running process from its endpoint

**Found by.** Independent testers of [sender IDs](../names/names-shared-host-heartbeats.md) and of upgrades. No release had this bug.

**How it showed.** A second process registered a running process's address and ended. The endpoint left DNS until the first one's renewal if
the second had changed its health, ports or aliases, if either was an agent or [a program of 17dd522](tokens-failed-restart-drops-endpoint.md),
or if the first was the fourth of five.

**Cause.** `chooseStandbys` had four conditions that dropped a sender that was up. A dropped process has no mark to watch.

**Fix.** They are deleted. An endpoint follows every sender whose latest registration of its address was monitored and healthy, in any number.
The host is the sender 0. It stays only for its own lease, like a marked sender, because an unrelated agent may send its heartbeats.
No client changes or makes a further request, and the endpoint never leaves DNS in between.

| Option that lost, on paper | Reason |
|---|---|
| An `Identity` registers again when its endpoint is withdrawn | It misses programs of 17dd522 and direct calls of `Register`. It needs a watch per instance, and cannot distinguish a mark from a deliberate withdrawal. |
| Heartbeats name their endpoints | They would grow with the instances, and those of 17dd522 name none. |
| An endpoint with several senders follows the host | Every restarted program has several, so its agent would keep its dead endpoint again. |
| The log restores a standby's address and health | It would revive withdrawn endpoints without a request, also for a dead program behind the sender 0. |

**Cost.** A standby takes 16 bytes. A crash loop leaves up to 32 entries per endpoint in `_down` instead of 4, and fewer as its host nears 1,024 senders.

**What remained** until [incarnations](../../incarnations.md) replaced standbys, both as in 17dd522:

- The heartbeats of an agent and of a program without an ID are identical. After such a program gets an ID, the agent keeps its endpoint until the first
  renewal after the earlier lease, at most 1.6 certificate lifetimes. This fix has reopened that interval. Now: `TestAgentDoesNotKeepTheEndpointOfADeadProgram`.
- The latest request sets address and health. If another process deregisters the instance, or leaves it unhealthy or at another address,
  a program restores it only with its renewal. Now: `TestReplacedAddressReturnsWhenItsReplacementEnds`.

**Tests.** `TestEndpointStaysUntilItsLastProcessIsMarked` and `TestCrashLoopDoesNotExhaustTheSenderLimit` in `internal/state`, and
`TestEndpointStaysWhenOtherProcessesThatRegisteredItEnd` on real processes.
