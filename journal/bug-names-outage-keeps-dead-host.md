# A dead host stayed in DNS for 42 s after an outage

**Found by.** A reviewer of [the earlier fix](bug-names-restarts-keep-dead-host.md), in the simulator.

**How it showed.** After 3 s without a quorum, or a change from nine members to seven, no host was marked for 42 s.

**Cause.** Every host got two timeouts of 21 s. After more than a minute without a sync a host cannot date a heartbeat, so its first sync
had none, and it may sync only every 15 s.

**Fix.** Such a sync carries a heartbeat without a date. For 21 s after an outage, that restarts the host's timeout; otherwise it is ignored.
Every host thus needs only one timeout and 3 s to connect. In the simulator a dead host is marked 25 to 26 s after the outage.

**Options that lost.** Counting silence from before the outage would mark live hosts, which could not sync. After a change from nine members to
seven, a heartbeat may have reached only two correct members of the seven, so that silence cannot count either. A longer date would let a liar
replay a heartbeat for as long, since a member that has restarted does not know when the old heads committed.

**Cost.** A host that needs more than 24 s to sync after an outage, and more than 21 s after the first quarter of the fleet, is marked until it
does. It had 42 s. An agent that has restarted meanwhile, or is of the previous release, needs two syncs in that time, which are at most 2 s apart.

**Still open.** A liar can replay an undated heartbeat in those 21 s, or forge one for a member that has restarted, and so delay the mark
until 42 s after the outage. A member cannot tell either from a first sync. `TestKnownBugLiarKeepsADeadHostAfterAnOutage` shows it.

**Test.** `TestHostThatDiesInAnOutageIsWithdrawnInTimeAfterIt` and `TestDeadHostIsWithdrawnInTimeAfterAChangeFromNineMembersToSeven` in the
simulator, and `TestHostThatSyncsEvery15SecondsIsNotSilentAfterAnOutage`. `TestRestartedMemberAdoptsTheDeadlineOfAQuorum` now asks after 2 s
instead of 10, since a member's own bound would be earlier than the reports.
