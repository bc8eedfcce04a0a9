# A CRL above 16 MiB crashed the relays

**Found by** an independent tester of relays, and by a review of the design. Script: `relays-long-crl-crashes-relays`.

**Symptom.** With 770,000 revoked certificates, any caller without the previous list made a relay panic. A reply that was only a few bytes too long was
dropped instead, and its caller waited for its timeout.

**Cause.** The relay encoded replies with `wire.Marshal`, while the replica had its own guard. `Conn.SendWithPriority` returned an error for an overlong
frame without closing the connection, which its callers assumed. The simulator enforced no limit on clients' frames.

**Fix.** Replica, relay and simulator share `protocol.EncodeReply`, which refuses such a call and names the length. Every failed send closes the connection. The
simulator reports an overlong reply as a violation, and fails an overlong call as the transport does.

**Cost.** None. A host without the previous list still gets no CRL above the stated limit.

**Tests.** `sim.TestRelayRefusesACallWhoseReplyExceedsAFrame`, `transport.TestOverlongReplyClosesTheConnection` and `protocol.TestOversizedReplyBecomesARefusal`.
