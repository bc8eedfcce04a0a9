# A flooding namespace gained certificates at each failover

**Found by** the controller's author, who recorded it as a limit.

**Symptom.** A namespace may hold as many unexpired certificates as remain free. Each new leader counted from zero, so a few failovers let one namespace use up the host's allowance.

**Cause.** The counts were only in the leader's memory. Septet counts by host, and a tenant can delete its requests, so neither can restore them.

**Fix.** The leader saves them in the ConfigMap `septet-shares` of its namespace every 5 s, and a successor loads them before it signs. Expiries are rounded up to an eighth of the lifetime, and
only the 2,000 largest namespaces are saved, so the value stays below half a ConfigMap.

That left three gaps: an orderly stop lost the last 5 s, a successor whose first read failed signed from zero, and a restored ConfigMap was not corrected. A leader now saves at the end of its term
and also without a change, and the signers wait for the read, unless the ConfigMap is missing or forbidden.

**Cost.** One call every 5 s, and up to 1 s at the end of a term. The last 5 s before a crash are not counted: saving before each issuance would add a write of the whole value to every request.

**What remains.** Each new namespace can still take half of what the others leave free. Kubernetes has no tenant above a namespace, so the controller cannot tell ten namespaces of one tenant from ten tenants.

**Tests.** `TestFloodingNamespaceGainsNothingAtAFailover`, `TestFloodingNamespaceGainsNothingAfterAShortTermOrAFailedRead`, `TestNamespaceKeepsItsCountOfCertificatesThroughAFailover`.
