# Crash loops exhausted a host's senders, and other programs were refused

**Found by.** An independent tester of [standbys](senders-dropped-standbys.md). No release had this bug.

**How it showed.** Eight programs of one host started 1,200 times in 7 s. The last 176 registrations got `Conflict`, as did later programs with new instances.

**Cause.** A dead process is an unmarked standby for 21 s, and a host may have 1,024 senders.

**Fix.** After a rejection with the code `SenderLimit`, the client repeats an `Issue` or `Register` without its sender ID. Unless that is rejected too, its heartbeats then also count for
the host. The endpoint follows the host's mark, as in 17dd522, and each later request tries the ID first.

| Option that lost | Reason |
|---|---|
| Evict a standby | An unmarked one may be running and a marked one paused, so a live endpoint could leave DNS. |
| Match the refusal's reason | Two lying replicas among three can choose it. |
| Fall back after any `Conflict` | It [dropped sender IDs](../connectors/svid-ended-conflict-drops-sender.md) below the limit. |

**Cost.** A program that has fallen back keeps a dead agent's endpoints in DNS until it exits, and an agent keeps its endpoint as it does that of an upgraded program.
A direct call at first [did not fall back after an unknown outcome](sender-limit-fails-direct-call.md).

**Tests.** `TestEndpointFollowsItsHostAtTheSenderLimit` and `TestUnrelatedConflictStartsNoHeartbeatsForTheHost` in `client`.
