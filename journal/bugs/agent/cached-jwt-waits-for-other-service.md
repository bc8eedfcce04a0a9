# Without a quorum, a cached JWT waited 30 s for the caller's other service

**Found by** an independent tester of the agent and its interfaces (script `history-cached-jwt-waits-for-other-service`).

**How it showed.** `FetchJWTSVID` timed out although the agent held a valid JWT of the first service.

**Cause.** The call waited for each service in turn, and a service without a token had no bound but that of its request.

**Fix.** All services are requested at once, and the others get one second more than the first. Their requests continue in the cache. A bound on the sequential loop would have omitted JWTs of a healthy cluster.

**Cost.** A response omits a later service whose JWT is over a second slower than the first. A call with that SPIFFE ID waits for it.

**Test.** `workloadapi.TestFirstJWTDoesNotWaitForTheTimeoutOfAnotherService`.
