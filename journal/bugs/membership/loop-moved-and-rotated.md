# A replica that missed its peers' moves and rotations never returned

Found by an independent tester of the replica's life cycle. While r7 was down, each other member moved and rotated its key. r7 then fetched the chain
from addresses that were gone, and rejected the handshakes of its peers, whose keys it did not know.

Those peers already asked r7 for its chain every second, without authentication. On that connection they now also ask for its epoch, and offer it the
next eight links (`OfferLinks`). Links verify themselves. Once r7 knows one current address, it fetches the rest. A replica that hears a quorum ignores offers.

Offering an address to fetch from was not chosen, since anyone could then make a replica dial any address.
The cost is one more round trip in each fetch from a silent peer.

Test: `TestReplicaSleepsThroughEveryOtherMoveAndRotation`. Its first version passed without the fix, because the simulator gives a starting replica
the current addresses as hints.
