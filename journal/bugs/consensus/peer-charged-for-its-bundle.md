# A liar could get a correct peer throttled

**Found by** an independent tester of the view change, as a lead. Only a unit test has shown it.

**Symptom.** The leader charged a peer for each request of its bundle that was already logged. Beyond 6,144 of them it would take only 600 requests a second from that peer, for a minute.

**Cause.** A bundle waits for acknowledgements, which a liar can withhold while it submits the same requests to the leader as a client. The leader excused a copy only if the request was in its cache, and its own clients' requests are not.

**Fix.** A bundled request among the last 16,384 entries is not charged. Caching the leader's own requests would have added work to each of them.

**Cost.** A liar can have a member make one more check for each entry. The first version [had no such limit](bundles-repeat-logged-requests.md).

**Test.** `ordering.TestOnlyABundleIsNotChargedForARequestThatWasJustLogged`.
