# A client missed a member that ran at another member's logged address

**Found by** an independent tester of restores after address changes.

**Symptom.** Without a state file, `status` showed a running member as unreachable in about half of the runs, and `recover` offered `--abandon` for it.

**Cause.** `connectToMember` skipped each logged address without a connection, since the call for that address's own member would dial it. A member that was already
connected at another address made no such dial.

**Fix.** Once a member has authenticated at an address that the log does not give it, `connectToMember` also dials the disconnected logged addresses after `fallbackDelay`.
Always dialling them was not chosen: the error of a stopped member would then await every silent address, also in a cluster without moves.

**Cost.** That wait, and up to six more dials, apply to a client that has reached a member at an unlogged address, including an alias in `replicas`.

**Test.** `client.TestStatusReachesAMemberAtTheLoggedAddressOfAnother`.
