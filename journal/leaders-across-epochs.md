# A replaced leader stays replaced, and a correct one stays

Both faults below let two faulty members lead again and again. That matters beyond latency, because of log age.

## What a tenure can gain

Preparing in order bounds log age within a view. A new view, however, takes each slot's certificate separately.
Two faulty leaders in a row can each collect certificates that no correct member has seen, and the third view then
interleaves them: three batches that rise to +30 s, then an older one at −30 s, which resets the batch time.
By calculation, not by a test, that is at most 60 s per four slots, or 8 minutes for the 32 slots of a view change.
Once is harmless, so the pair must not be able to repeat it. [Reserved slots](leader-monitor.md) have since removed the gain.

## A boundary reinstated its proposer

An epoch's view 0 belongs to the boundary's proposer, the only leader that the log names. A replaced leader whose own
key rotation was carried over therefore led again. State version 1 gives each member a rotation per 10 minutes of log
age, so two that gain 8 minutes per rotation would never run out.

| Option | Result |
|---|---|
| Drop a certificate that follows a fresh one of a later view | Not built. It removes the gain itself, but a vote must then say whether its proposal was fresh, which changes the WAL and the evidence format. |
| Pass the lead on at every boundary | Not built. Every rotation would change the leader, perhaps to a member that is down. |
| Skip the views before that of the leader under which the boundary was decided | Chosen. |

Members need not agree on the views to skip. The three correct cosigners of the boundary know the deciding view unless
they have restarted, and three are enough both to deny a quorum and to end a view.

## Waste through a correct member

A faulty member had one correct member watch requests that were valid at its state and expired in the next batch. They
cost no quota. The leader charged them to the watcher, which forwards them, and throttled it. In the simulator, after
8,481 such requests in 4 s, 600 ordinary ones were late at the watcher, and its complaint was the third.

| Option | Result |
|---|---|
| Stop watching for a wasteful origin | Not built. One host could then leave a correct origin open to censorship. |
| Defer an origin's requests for 1 s after any waste | Correct members race in ceremonies, which is waste too. Two slow-leader tests took 530 and 660 ms, against a limit of 500. |
| Defer them beyond 50 units a second and a burst of 50 | Chosen. Five origins together stay at half of the watcher's allowance. |
