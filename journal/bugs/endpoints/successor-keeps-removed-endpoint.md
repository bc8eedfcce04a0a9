# A restarted agent that cannot adopt keeps a removed endpoint for 2 minutes

This is open. **Found by** a review of [the heartbeat paths](../../heartbeat-paths.md).

**Symptom.** An agent restarts without one of its instances. Its heartbeats arrive, and its listing or its requests do not. The removed endpoint stays until `MaxSuccession` ends.

**Cause.** A heartbeat keeps all endpoints of an incarnation, and only a request removes one. An agent that has not restarted, and whose requests fail, keeps an outdated endpoint too.

| Option, on paper | Why it lost |
|---|---|
| Send a successor's heartbeats only while its endpoints match a stored digest of its predecessor's | The mark withdraws the host's healthy endpoints too, and lets other hosts take its instances. After a reboot of the fleet the health of most endpoints differs at first, just when adoptions are slowest. |
| Count the silence of a new incarnation from the signing of its request | A process that pauses for 15 s after a slow commit would be marked. |

**Test.** `sim.KnownBugSuccessorThatCannotAdoptKeepsARemovedEndpoint`.
