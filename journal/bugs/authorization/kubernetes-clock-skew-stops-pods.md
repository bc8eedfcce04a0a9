# With a clock skew bound of 5 minutes, no pod got a certificate

**Found by** an independent tester of the controller, with `kube-clock-skew-stops-pods`.

**Symptom.** After `parameters set --max-clock-skew 5m`, the API server rejected every answer: "notBefore must be set to within 5 minutes".

**Cause.** A certificate starts one skew bound early. Kubernetes compares that start with its own clock, and the status must equal the certificate.

**Fix.** From state version 5 an Issue can set `LimitsBackdating`, and the controller does for pods. The start is then at most 2 minutes early. The end stays where the whole backdating puts it, so no rule
about revocation or expiry changes. A requested lifetime is kept exactly, even below five skew bounds, since Kubernetes refuses a longer certificate too.

| Option | Why not |
|---|---|
| Limit the backdating of every certificate | An admin raises the bound because clocks differ, and those hosts need the early start. |
| Move the end with the start | The certificate would outlast the age until which it can be revoked, on a clock that is behind. |
| Ask for a shorter lifetime, of which at most a fifth is backdated | Kubernetes requires an hour. |

**Cost.** One byte in each pod's entry. A pod's certificate of the full lifetime is shorter by the excess of the bound over 2 minutes. Under state version 4 the requests still wait, and their event names the remedy.

**Tests.** `TestLimitedBackdatingMovesOnlyTheStartOfACertificate`, `TestRequestsAreRefusedOnlyForWhatTheyAsk/LargeClockSkew`.
