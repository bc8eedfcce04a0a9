# A member counted invalid heartbeats after its key rotation

**Found by** a review of [an earlier fix](bug-names-outage-keeps-dead-host.md), and shown in unit tests. It is **open** above 1,024 hosts.

**Symptom.** A liar's heartbeat in the name of a dead host restarted that host's timeout at a member that had just rotated its key.
The previous release voted against no host for 42 s then.

**Cause.** The member derives the hosts' new keys in the background, 1,024 a tick. It counted any heartbeat of a host whose key it still lacked,
since that host may already use the new one.

**Fix.** A heartbeat for such a host derives its key at once, on the loop, for up to 1,024 hosts per rotation.

**Second fault.** A heartbeat could name a sender's ID as its host. That entry has the zero key, so anyone could keep a dead sender's endpoints
in DNS at any time. Such heartbeats are now ignored. No release had senders.

**Failed attempt.** Without the limit, 40,000 invalid heartbeats were all ignored, but blocked the loop for 3.2 s, which a liar could cause at each
rotation. Queueing heartbeats until their key exists was not built: a liar can fill any bounded queue, and dropping a valid one marks a live host.

**Cost.** Up to 85 ms of the loop per rotation, and 32 bytes per host.

**Not a bug.** A heartbeat under the member's previous key counts for 21 s, since hosts do not know the new one yet. Forging it needs that key, affects
only that member's vote, and [a leaked key counts as a faulty member](../docs/trust-model.md#assumptions).

**Tests.** `liveness.OnlyValidHeartbeatsCountImmediatelyAfterARotation`, `liveness.HeartbeatWithASenderIDAsItsHostIsIgnored`, and the expected failure
`liveness.KnownBugInvalidHeartbeatCountsAfterARotationInALargeFleet`.
