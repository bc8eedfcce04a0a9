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

A second review wrote no code either, for these reasons:

- A survivor that withdraws another's endpoints races with that program's restart, and can remove a live endpoint.
- A sender ID needs new encodings of the endpoint options, the host record, the poll, the `_down` leaf and MarkHostUp. One host could also
  create enough silent senders to make the members assume a network fault, so that rule would have to change too.

A program with a host key of its own is not affected.

**Test.** `test/knownbugs/names-shared-host-heartbeats.py` is expected to fail.
