# Peers after a rotation or a move

## Certificates of a retired key

A leaked signing key could request a transport certificate, which stayed valid for six hours after the
rotation. Its holder could then get the real member muted.

| Option | Why not |
|---|---|
| Drop the certificates from the state at the rotation | It protects no cluster of state version 1, and each weekly rotation would close connections and use the recovery channel. |
| Drop them at the member's next renewal, or after some log age | The holder can mute the member, and so prevent the renewal or stop the log. |
| **Compare each certificate's index with the epoch chain**, after 10 s of local time | Chosen. The member renews at once, so no recovery connection opens. |

A replica that starts after the rotation grants no grace period, unless it only then learns of it.

## Peers that moved

Messages flow only from the end that dialed. A member that slept while four peers moved heard them, but
could not answer, so they never learned that it was behind.

An address in the announcement would have fixed that, but would let a liar make replicas dial anywhere.
Instead a replica sends the epoch chain, 64 links a second, to a peer that is connected and silent. That
does not help if every reachable peer has both moved and rotated; such a member needs a configured hint.

A start with an empty data directory also replaced the stored addresses with those of the genesis, before
using them. They are now stored only after a quorum has been heard.
