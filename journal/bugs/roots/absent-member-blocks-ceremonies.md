# Open: one absent member blocks the first boot, a resharing and a root rotation

Found by the developers of the [key generation](../../dkg-through-the-log.md) (K5).

A sharing activates when all members have acknowledged their shares. Meanwhile the old one serves, and the admins can replace the absent member.

No change was tried, since each lower count gives up something worse. Five must sign, and any two acknowledgements may be lies. With six acknowledgements
only four correct members are known to hold shares, and the old shares are then erased. So two liars could end the CA for good. Keeping the old shares until
all have acknowledged is what happens now. A real fix needs dealings that anyone can verify, so that an absent member is sure to decrypt its share later.
That is another protocol, with proofs of correct encryption, and too large a change for a release of fixes.

Expected failure: `sim.KnownBugAbsentMemberBlocksAResharing`.
