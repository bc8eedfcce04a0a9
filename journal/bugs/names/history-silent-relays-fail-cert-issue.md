# Silent relays cost a command one wait for each type of call

**Found by.** An independent tester of recorded histories, with the script `history-silent-relays-fail-cert-issue`.

**How it showed.** With three paused relays, `septet cert issue` failed 15 of 15 times after a root rotation. Its certificate had committed, and the fetch of the roots ran out of time.

**Cause.** Each type of call had its own record of the relays, and waited 2.5 to 5 s again.

**Fix.** [One record](../../fallback-design.md) for all calls and syncs. While the relays stay silent, further calls go to the replicas at once.

**Cost.** Relays that serve one type of call and withhold another clear the record, so each withheld call waits 2.5 to 5 s.

**Test.** `sim.TestFailedRelaysCostACommandOneWait`.
