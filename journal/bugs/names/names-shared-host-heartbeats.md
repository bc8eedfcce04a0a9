# Two senders with one host key kept each other's dead endpoints in DNS

**Found by.** An independent tester of the name service.

**How it showed.** An agent and a Go program with `SendHeartbeats` ran on one host, and one was killed. Its endpoint was still in DNS after 74 s.

**Cause.** Heartbeats, the members' trackers and the down mark were all per host key.

**Fix.** From state version 3, heartbeats and endpoints have a sender ID, and the members track, poll and mark each sender like a host.

- A program draws a random ID. An agent has none, [so that a reboot changes nothing](names-sender-regressions.md).
- A program that registers an identical endpoint makes the previous senders its standbys, and the endpoint stays while any is up. Otherwise the
  old process of an overlapping restart could take the endpoint back with a renewal, and remove it by exiting.
- Only a sender's own requests outdate the votes against it. Otherwise a busy program would keep a dead agent.
- The rule for network faults counts hosts, heard through any sender, so silent senders of one host cannot trigger it.
- An endpoint without a sender follows the host's mark. Only agents and released programs send heartbeats for
  that, and a program that has [registered under state version 2](../endpoints/tokens-failed-restart-drops-endpoint.md).

**Options that lost.** A lock against a second sender stops a program whose new process overlaps the old one. A survivor that withdraws the
other's endpoints needs a shared directory, misses a paused process, and races with a restart.

**Cost.** A heartbeat has 8 more bytes and needs three SHA-256 blocks instead of one. A request has 9 more bytes, and a name in a poll 17.
After a restart of a program, each endpoint returns with its own registration, within the host's rate limit, where one request
restored all. A host can have 1,024 senders, standbys included. None of this was measured at 40,000 hosts. State versions 1 and 2 keep the bug.

**Not covered.** Two agents with one key share a mark. The rule for standbys was [replaced later](../endpoints/senders-dropped-standbys.md).

**Test.** `TestProcessesWithOneHostKeyKeepOnlyTheirOwnEndpoints` on real processes, `TestProcessesWithOneHostKeyLeaveTheirServiceSeparately`
in the simulator, and `internal/state/sender_test.go`.
