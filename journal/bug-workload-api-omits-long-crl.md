# The Workload API omits a CRL that takes a response over 4 MiB

**Found by** a review of the documented limits. It is open, and the agent cannot fix it.

**Symptom.** With a CRL of about 4 MiB, responses carry the SVIDs and bundles and no CRL. The agent is unready from 3.7 MiB, and says why.

**Cause.** A gRPC client refuses a message over 4 MiB by default. The limit is the client's, and the protocol does not tell it to the server.

| Option | Why it fails |
|---|---|
| Send the CRL anyway | A default client then gets no SVID either, so every workload stops when its certificate expires. That includes go-spiffe, which ignores the CRL. |
| Compress the response | The limit also applies to the decompressed message, and a client need not have a decompressor. |
| Split the CRL over several responses | Each response replaces the whole state, and a part of a CRL has no valid signature. |
| Have the replicas sign smaller CRLs | A workload needs all of them, so the response is no shorter. |

`crl.pem` has the whole list.

**Test.** `workloadapi.KnownBugResponsesOmitALongRevocationList`, an expected failure.
