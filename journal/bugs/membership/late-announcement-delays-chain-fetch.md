# A member learned of its own rotation 3 s late

**Found by** `sim.InterruptedRepair`, after an unrelated change had shifted its timing.

**Symptom.** A learner's key rotation committed without it. Its peers closed its connections, and it fetched the link only after 3.6 s.

**Cause.** A replica asks unresponsive peers for the epoch chain, and a disconnection makes a peer unresponsive. But each direction has its own connection, and an announcement that arrived after the disconnection made the peer responsive for another 3 s. I first suspected the catch-up, and then the quota of rotations; a trace of the messages showed neither.

**Fix.** It also asks every peer to which it has no connection.

**Test.** `sim.InterruptedRepair`, unchanged.
