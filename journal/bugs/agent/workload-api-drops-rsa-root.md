# A caller with two instances lost the RSA root in the Workload API

**Found by** an independent tester of the agent and its interfaces (script `clients5-workload-api-drops-rsa-root`).

**How it showed.** With one RSA instance and one other, either `FetchX509SVID` or `FetchX509Bundles` gave roots that reject every RSA peer.

**Cause.** Each SVID had the bundle of its own instance, but a trust domain has one bundle, and go-spiffe keeps the last.

**Fix.** `selectBundle` chooses one bundle for a caller: the newest, with the RSA roots if any of its instances trusts them.

**Cost.** `FetchX509Bundles` waits for the start of all of the caller's instances, as `FetchX509SVID` does.

**Test.** `workloadapi.TestCallerGetsTheRSARootsIfAnyOfItsInstancesTrustsThem`.
