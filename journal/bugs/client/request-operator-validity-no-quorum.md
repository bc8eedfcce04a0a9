# `request submit` reports no quorum for an operator's request that is valid for over an hour

**Found by** an independent tester of the operator's tools.

**How it showed.** A request file is written without a key and with the default `--valid-for`, and an operator signs it. With seven members serving,
`request submit` exits with 4 and `no quorum: fewer than 5 of the 7 replicas are available`. The rest of the message names the limit.

**Cause.** `writeRequest` limits the validity only if it has the operator's key. Replicas refuse the expiry as `unavailable`, which the client counts
as a missing replica.

**Fix.** If a quorum gave this refusal, `request submit` names the cause and `--valid-for 1h`, and exits with 3. It keeps exit code 4 if the request's
last hour starts within a minute of the call's end, since it may have committed. The command still waits for its timeout.

**Rejected.** Another refusal code: a lagging replica gives the same refusal to a valid request, which the client must retry.

**Test.** `TestOperatorRequestWithExcessValidityIsRejected`.
