# Two liars with wrong clocks had a live host marked down

**Found by.** Reading the heartbeat sender for rounds that end without an update of its state. It was never released.

**How it showed.** The relays are silent, and the datagrams of a host stop, as in a flood of the members' UDP ports. The host then has four rounds, from 12 s to 19 s after
its last delivery, in which it dials a member. No correct member heard it for 20 s, and its next dial was 10 minutes away.

**Cause.** A liar forwards the round to three correct members, and both liars acknowledge with a clock at which their rows are outdated. A quorum has then answered
and too few have counted, which is how a restarted member looks. The host repeats such a round at once, and did so before it had recorded the dialled member's failure. Each liar thus took two rounds.

**Fix.** Every round records that failure. A correct member whose round is redated loses its turn too, and gets the next after the two liars.

**Test.** `TestLiarsWithWrongClocksCannotSilenceAHostWhoseDatagramsStop` in `internal/names/heartbeat`.
