# A member ignored the links of the recovered branch for a minute

**Found by** the simulator's recovery histories, in 5 of 160 seeds.

**Symptom.** A member that missed the key rotations after a recovery stayed in the epoch after the recovered one, and could not
authenticate its peers, for a minute after each start. One that held dropped entries did not exit meanwhile.

**Cause.** The [guard against dropped epochs](../../truncation-at-a-recovery.md#the-number-of-a-dropped-epoch) ignores links that are dated before the
recovery. A leader whose clock is behind the median dates correct links so.

**Fix.** Once the recovered epoch has ended, a member takes such links if a head that is dated after the recovery follows them. The recovered branch
has then ended those epochs too, so a dropped link among them [can be replaced](dropped-link-blocks-empty-replica.md).

**Cost.** None in the request path.

**Test.** `sim.AbandonedMemberFollowsLinksThatAreDatedBeforeTheRecovery`.
