# A request that was rejected at admission committed later

**Found by** an independent tester of [the fix for refusals by execution](ordering-rejected-request-commits.md). The release has it too.

**How it showed.** A host with `max_instances = 1` registered `a` while r7 was cut off. r7 admitted the registration of `b` in its old state, and three others
refused it, so the command exited with 3. The host released `a`, the partition ended after 0.8 s, and `b` resolved.

**Cause.** The client took f+1 refusals as final, although another replica had the request and had not answered. No batch had refused it, so the leader had no record.

**Fix.** After f+1 refusals that a later state may not give, the client waits for up to 5 s for its other exchanges. It reports a rejection only if every
replica that may have received the request has refused it. Otherwise the outcome is unknown, and a result that arrives meanwhile is a success.
- A replica marks the refusal of a request that it has forwarded and that no batch has refused: when it loses its quorum, or when a control request has become invalid.
  For the latter it first waits one deadline, so that concurrent admin requests still get the final refusal of a batch.
- `FindRejection` returns the reason in both cases. Identities, health checks and the repetition of lost requests use it, so that a liar cannot stall them by holding a request.

**Options that lost,** all on paper.
- Members tell the leader of each refusal at admission. That message can be late too, and anybody without a key can cause it.
- Ordering the request so that a batch refuses it. A replica that reads its `Submit` later still would admit it afresh.
- A new refusal code for a forwarded request. Agents of the release would not know it, so the mark is a prefix of the reason.

**Cost.** While a replica that has received a request is paused, cut off or holds it, a refusal takes up to 5 s longer and is an unknown outcome: exit code 4, not 3 or 5.
No client can tell a liar that holds a request from r7 above. A request that commits costs one more event on the client's loop for each withdrawn attempt.

**Tests.** `client.TestRejectionIsUnknownWhileAReplicaMayHaveForwardedTheRequest` and `sim.TestRefusalOfAForwardedRequestSaysSo`.
