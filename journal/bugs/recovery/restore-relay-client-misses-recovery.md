# An agent that reaches only relays misses a recovery

**Found by** an independent tester of the core, in a record of clients under repeated recoveries with a loss.

**How it showed.** In 3 of 18 restores, an agent that was cut off from the replicas refused lookups for 45 s while its relay was ready.
It resumed once it reached a replica. Each of those restores had dropped key rotations.

**Cause.** The recovery resumed in an epoch that the client lacked, so it ignored the record. The client asked a relay for links only after
a sync reply with an unknown epoch, and got none from its dropped head. A trace showed it fetch the record every 3 s and stay in its epoch.

**Wrong guesses.**

- That the agent had already asked the relay in its epoch. Pausing the agent across a recovery shows the bug only in 17dd522;
  the agent must also miss a dropped rotation.
- That the client applied the record before the links of one reply. It never had the links.

**Fix.** If a record names an unknown epoch, `syncRecoveries` fetches the links from the same server, and then the records again.

**Cost.** A lying server can cause one further sync of the chain in each such check, which runs at most every 3 s.

**Test.** `TestClientFetchesTheEpochOfARelaysRecovery` in `client`.
