# A dead host stayed in DNS for 42 s after an outage

**Found by.** A review of [the earlier fix](names-restarts-keep-dead-host.md), in the simulator.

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

**Second fix.** A liar could replay an undated heartbeat in those 21 s, or forge one for a member that had restarted or rotated its key, and so
delay the mark until 42 s after the outage.

- The first heartbeat now has a wall-clock time, and restarts the timeout only from that time. It is the earlier of the host's clock and the
  last seal's time plus the time since. A liar gains only as much as both are ahead.
- After a rotation a member verifies under the host's previous key for 21 s, where it had accepted any bytes.
- Without a previous key, an invalid heartbeat gives the host at most the 24 s that every host has.

Removing the restart of the timeout would need no clock, but marks a host that syncs every 15 s. As it is, a host whose clock is behind, or that
does not know a restarted member's key, needs its second sync within the 24 s. A resolver starts that at most 2 s after the first.
Above 1,024 hosts, a member [still accepts any heartbeat](../endpoints/rotation-accepts-invalid-heartbeats.md) between its rotation and the derivation of that host's key, which takes up to 20 s at 40,000 hosts.
`TestLiarKeepsNoDeadHostAfterAnOutage` and `TestRotationAcceptsThePreviousKeyAndNoForgedHeartbeat` show the fix.

**Test.** `TestHostThatDiesInAnOutageIsWithdrawnInTimeAfterIt` and `TestDeadHostIsWithdrawnInTimeAfterAChangeFromNineMembersToSeven` in the
simulator, and `TestHostThatSyncsEvery15SecondsIsNotSilentAfterAnOutage`. `TestRestartedMemberAdoptsTheDeadlineOfAQuorum` now asks after 2 s
instead of 10, since a member's own bound would be earlier than the reports.
