# A revoked identity still completed handshakes by resuming sessions

**Found by** an independent tester of the Go client.

**How it showed.** With its own revocation in its CRL, an identity served a stock client and connected to a stock server, if the client had a session cache.

**Cause.** The own certificate was checked only in `GetCertificate` and `GetClientCertificate`, which a resumption does not call.

**Fix.** Both TLS configurations disable resumption.

**Options that lost.** A check of the current certificate in `VerifyConnection` misses the usual case: the identity has replaced the revoked
certificate, and the peer still sees the old one in the session. Binding sessions to a serial number needs a wrapper around a cache that the caller sets later.

**Cost.** A client with a session cache makes a full handshake for each connection. Go's default has none.

**Test.** `TestSessionsOfARevokedCertificateAreNotResumed` in `client`.
