# The Workload API omitted a CRL that took a response over 4 MiB

**Found by** a review of the documented limits.

**Symptom.** With a CRL of about 4 MiB, responses carry the SVIDs and bundles and no CRL. The agent is unready from 3.7 MiB, and says why.
An independent tester of losses reached it with a loss of 160,000 certificates and then one of 30,000: the CRL had 195,000 entries in 4.26 MB.

**Cause.** A gRPC client refuses a message over 4 MiB by default. The limit is the client's, and the protocol does not tell it to the server.

**Attempt.** A test server sent a CRL of 4.26 MB to a default grpc-go client, plain and with gzip, between two responses without a CRL.
Both streams ended with `ResourceExhausted`, so the client missed the next response too. With 3.7 MB all responses arrived.

| Option | Why it fails |
|---|---|
| Send the CRL anyway | A default client then gets no SVID either, so every workload stops when its certificate expires. That includes go-spiffe, which ignores the CRL. |
| Compress the response | The limit also applies to the decompressed message, and a client need not have a decompressor. |
| Split the CRL over several responses | Each response replaces the whole state, and a part of a CRL has no valid signature. |
| Have the replicas sign smaller CRLs | A workload needs all of them, so the response is no shorter. |
| Shorten the entries | Each has only the serial number and the date, which RFC 5280 requires. |
| Delete entries of an earlier loss, or revoke fewer lost indexes | Lost certificates would be valid for every verifier, also for those that read `crl.pem`. |

**Fix.** The CRL cannot be delivered, but its absence need not be silent. [The response is refused](../../agent-refusals.md), unless the caller's instances set `omit_crl`. `crl.pem` has the whole list.

**Tests.** `TestBundlesResponseHasTheWholeRevocationListOrIsRefused` and `TestCallerGetsOnlyItsUsableCertificates` in `internal/agent/workloadapi`.

**What a lost region adds.** A [move](../../../docs/authorization.md#moves) revokes each unexpired certificate of its instance. With renewal at 40% to 60% of the lifetime that is two on average and at most three, so 333,000 moves
add 670,000 to a million entries: 15 to 22 MB. [Pages](../../paged-transfers.md) carry that to `crl.pem` and to Go clients. The Workload API holds the entries of about 95,000 moves. These ways out lose too:

| Option | Why it fails |
|---|---|
| A move revokes nothing | The old holder may only be cut off, and would keep the instance's identity. |
| Moves wait while the CRL is long | The failover would then take a certificate lifetime. |
| Send the SVID with the last list that fitted | A caller that checks it accepts every certificate that was revoked since. |
| Send it with an invented, unverifiable list, or with none | The agent cannot tell a caller that ignores CRLs from one that would then accept revoked peers. Only `omit_crl` says which it is. |
