# A new member rotated its key together with another

Found by an independent tester of upgrades and backups. After r8 had replaced r4, three members rotated within 1.7 sevenths of the interval,
and a mirror of that age could not restore the cluster.

**Cause.** The phase was the member's ID modulo 7, and IDs are never reused.

**Fix.** State version 3 stores the phases at each change of the members, and a new member gets the least used one. Of nine members two pairs share
phases that are not adjacent. When members are removed, those that shared a phase take the free ones.

A phase from the member's position was not built: a removal moves every later member, and each of them can become due at once.

**Cost.** One byte of state for each member. A member that leaves a shared phase may rotate once early, directly after the change.

**Test.** `state.MembershipChangesKeepKeyRotationsStaggered`
