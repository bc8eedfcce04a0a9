# Two false refusals and one from a lagging replica rejected a valid request

**Found by** an independent tester of lying replicas, by reading the code.

**How it showed.** In the simulator, a replica that had missed the creation of a group refused a token for it as not found. With two liars that
gives the three refusals of a rejection, and the liars could commit the request as well.

**Cause.** A replica judged a request by any state at least as new as the author's head. That head can be minutes old, or come from the lagging replica itself.

**Fix.** Before a replica refuses a client's request as unauthorized, not found or in conflict, it has a quorum confirm its head with the
attestations that lookups use, and checks the request again. Without that confirmation its refusal is temporary. The other final codes
hold in every later state. Released clients gain from this too.

**Option that lost.** A client could wait for a quorum of refusals. Each rejection would then need two further dials from a budget of one a second.

**Cost.** Such a refusal takes one more round trip between replicas, and up to 20 ms for the round to start. All waiting refusals share one round. Accepted requests are unaffected.

**Test.** `TestLaggingReplicaDoesNotRejectAValidRequest` in the simulator.
