# The Go client accepted revoked peers until its first CRL

**Found by** a review of what the client assumes when data is missing.

**How it showed.** With every request for a CRL refused, an identity completed handshakes with a revoked peer in both roles. A program that starts from a stored credential had the same gap at each start.

**Cause.** A nil list names no certificate.

| Option | Result |
|---|---|
| Refuse at once without a CRL | Every start from a stored credential fails its first handshakes, although the CRL is a round trip away. |
| `WaitForCredential` waits without a limit | It hangs in an outage for programs that only want the credential, and protects none that skips the call. |
| A handshake waits while the first CRL is being confirmed, and is refused without one | Chosen. |

**Cost.** `VerifyConnection` gets no context, so that wait, of at most 5 s without a quorum, cannot be cancelled. `DialTLS` therefore waits before it dials.
A program that starts while no replica is reachable must restore its CRL.

**Tests.** `TestHandshakesAreRefusedUntilTheClientHoldsACRL` and `TestHandshakeAtTheStartWaitsForTheFirstCRL` in `client`.
