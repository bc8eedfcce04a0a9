# A member counted invalid heartbeats after its key rotation

**Found by** a review of [an earlier fix](../names/names-outage-keeps-dead-host.md), and shown in unit tests. The first fix held only up to 1,024 hosts.

**Symptom.** A liar's heartbeat in the name of a dead host restarted that host's timeout at a member that had just rotated its key.
The previous release voted against no host for 42 s then.

**Cause.** The member derives the hosts' new keys in the background, 1,024 a tick. It counted any heartbeat of a host whose key it still lacked,
since that host may already use the new one.

**First fix.** A heartbeat for such a host derives its key at once, on the loop, for up to 1,024 hosts per rotation.

**Second fault.** A heartbeat could name a sender's ID as its host. That entry has the zero key, so anyone could keep a dead sender's endpoints
in DNS at any time. Such heartbeats are now ignored. No release had senders.

**Failed attempt.** Without the limit, 40,000 invalid heartbeats were all ignored, but blocked the loop for 3.2 s, which a liar could cause at each
rotation. Queueing heartbeats until their key exists was not built: a liar can fill any bounded queue, and dropping a valid one marks a live host.

**Second attempt, not kept: derive the keys before the rotation.** A prototype of the detector derived 1,024 keys a tick from the next signing key, and installed them at the rotation.
A unit test then sent one invalid heartbeat for each of 40,000 hosts:

| Delay of the rotation | Invalid heartbeats counted | Time on the loop |
|---|---|---|
| none | 38,976 | 83 ms |
| 10 s | 18,497 | 88 ms |
| 20 s | 0 | 23 ms |

So a fix is possible, but only if the renewer withholds every rotation until the keys exist. That part was not built, for reasons found by reading the code:

- A leaked key would stay in force for 20 s longer, and so would the keys that a recovery must retire. Exempting those rotations leaves the bug open for them.
- Before state version 3, one member at a time is eligible to rotate, but a stored `Keys.Next` keeps it due after its turn. Two members could then rotate
  together, which breaks the spacing that keeps a backup usable.
- Without the limit per tick, the delay is 2.1 s of a whole core. Replicas with 40,000 hosts are near their capacity, and the effect on lookups was not measured.
- Generating the next key a rotation ahead needs no delay, but whoever copies a member's keys would then have their successor too.

**Fix.** No unverified heartbeat counts. A process [adds a row under the member's previous key](../../heartbeat-rows.md) until the member acknowledges the new one.
Under state version 3, whose released hosts add none, the member now derives the keys without a pause, and misses heartbeats for about 2 s at 40,000 hosts.
A test that required an invalid heartbeat to count after a rotation was deleted.

**Not a bug.** A heartbeat under the member's previous key counts for 21 s, since hosts do not know the new one yet. Forging it needs that key, affects
only that member's vote, and [a leaked key counts as a faulty member](../../../docs/trust-model.md#assumptions).

**Tests.** `liveness.ForgedRowNeverCountsAfterARotationInALargeFleet`, `liveness.HeartbeatsSurviveRepeatedRotationsOfTheMember` and `livenessv3.OnlyValidHeartbeatsCountImmediatelyAfterARotation`.
