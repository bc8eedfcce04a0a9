# A member that rotated its key while behind lost its share of an RSA root

**Found by** an independent tester of faulty replicas, with `faulty-lagging-rotation-loses-rsa-share`. No replica was faulty.

**Symptom.** A member paused for 3 s while `rsa add` committed, and then completed a key rotation. It never acknowledged its share, and the root stayed pending.

**Cause.** A share is encrypted to the signing key at the dealing. The epoch link arrives before the missed entries, and the rotation decrypted only the shares in the outdated state before it erased that key. A member that had lost its data had the same order.

**Fix.** If the committed state is behind the link, the key directory keeps the old key in `Superseded`, for decryption only. It is erased with the first committed state of that epoch, after that state's shares are stored.

**Rejected.** Not requesting a rotation while behind: the pause can follow the request. Delaying the rotation until the catch-up: the peers accept only the new key, so nothing could be fetched.

**Cost.** The old key stays on a lagging member's disk until it has caught up. A member that is not behind erases it at once, as before.

**Test.** `sim.MemberThatRotatesWhileBehindKeepsItsRSAShare`, also across a restart.
