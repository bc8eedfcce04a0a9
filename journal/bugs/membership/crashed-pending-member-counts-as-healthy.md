# A crashed pending member counted as healthy for seconds

**Found by** `TestMarginCoversAMembershipThatMayActivate`, after runs of requests had shifted the simulator's random delays.

**Symptom.** One second after a new member had crashed, three replicas still reported a margin of 2. Destroying two members then lost the quorum.

**Cause.** A closed channel marks a peer as silent, but an announcement that is still in flight marks it as responsive again. A member with
a closed channel is unconfirmed anyway. For a pending member that impairment is ignored, since it has only the recovery channel.

**Fix.** A pending member whose channel is down is unreachable.
