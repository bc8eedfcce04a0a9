# A health check failed on a redirect with an invalid target

**Found by.** An independent tester of the connectors.

**How it showed.** A health URL that answered 302 with `Location: /sale/50%` took its endpoint out of DNS.

**Cause.** `http.Client` parses the target before it asks whether to follow it.

**Fix.** The probe calls the transport directly, and sets the URL's user itself. Status 101 no longer passes.

**Test.** `TestProbePassesOnAnyRedirectAndSendsTheUser`.
