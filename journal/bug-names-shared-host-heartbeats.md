# Two senders with one host key keep each other's dead endpoints in DNS (open)

**Found by.** An independent tester of the name service.

**How it shows.** An agent and a Go program with `SendHeartbeats` ran on one host, and one was killed. Its endpoint was still in DNS after 74 s.

**Cause.** Heartbeats, the members' trackers and the down mark are all per host key.

**Options.** None was built.

| Option | Objection |
|---|---|
| Refuse a second sender through a lock | It stops a program whose new process overlaps the old one, or the agent if a program starts first. |
| Let the survivor withdraw the other's endpoints, from locked files | It needs a shared writable directory, and misses a paused process. |
| A sender ID in heartbeats, endpoints, votes and marks | This is the right fix. It changes the heartbeat, the state and their operations. |

A program with a host key of its own is not affected.

**Test.** `test/knownbugs/names-shared-host-heartbeats.py` is expected to fail.
