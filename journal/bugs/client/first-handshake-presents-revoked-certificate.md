# The first handshakes presented a revoked stored certificate

**Found by** an independent tester, after [the fix for handshakes without a CRL](handshake-without-crl.md).

**How it showed.** A server started from a `Stored` credential that had been revoked meanwhile. A stock client that connected before the first CRL completed its handshake with that certificate.

**Cause.** A server chooses its certificate before it checks the peer, and only that check waited for the CRL.

**Fix.** The choice waits too, and reads the credential afterwards.

**Test.** `TestHandshakeAtTheStartPresentsNoRevokedCertificate` in `client`.
