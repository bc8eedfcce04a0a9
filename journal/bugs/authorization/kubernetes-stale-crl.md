# The controller presented old CRLs as current

**Found by** an independent tester of the controller, with `kube-revoked-controller-stale-crl` and `kube-cut-off-pod-stale-crl`. The last two cases were recorded limits.

| Symptom | Cause | Fix |
|---|---|---|
| After `host revoke` of the controller, pods never got the CRL that listed the stolen key's certificates. | Only a sync confirmed a CRL, and a revoked key may not sync. Only the leader wrote ConfigMaps, and a revoked pod cannot become one. | Without syncs, a pod polls a quorum once a second. Every pod writes the ConfigMaps, and the ClusterTrustBundles while it depends on polls. |
| A pod without a route to the replicas stayed ready, and served its old CRL beside the other pod's. | It served the last CRL on purpose, for an outage of Septet. | 10 s after the last confirmation it answers 503 and is unready. |
| Beyond 1 MiB, a ConfigMap's `crl.pem` froze. | The writer skipped that key. | The key gets a line of text, and the manual's nginx then fetches the CRL from the controller. |
| A pod that started while an RSA root could not sign dropped that root's CRL, so nginx rejected its certificates. | The signature was only in memory. | The manifests have a `septet-trust-rsa` in the controller's namespace, from which a new pod restores it. |

**Several writers.** A write carries the ConfigMap's resource version, and replaces an earlier CRL number at once. It replaces any other value only after a confirmation that follows that value's arrival.
Comparing numbers alone would let a tenant's forged number, or one of a branch that a recovery has dropped, freeze the ConfigMap.

| Option | Why not |
|---|---|
| Be unready only while another pod renews the Lease | Both pods can be cut off together, and a revoked pod renews nothing. |
| Write an expired CRL with a false signature on overflow | A reader that checks neither would accept every peer, and the project would publish a forgery. |
| Delete the key on overflow | The kubelet then stops updating the whole projected volume, with the pod's certificate and the roots. |
| Always fetch over HTTP in the manual | A container could not restart during an outage of Septet, and the network could replay a CRL. |
| Restore RSA CRLs from tenants' ConfigMaps | A tenant could offer the CRL of a dropped branch. |

**Cost.** During an outage of Septet the HTTP path has no CRL; the ConfigMaps keep theirs. A program that reads only the ConfigMap fails to load an overflowed CRL at once, where it used to fail at the frozen one's
expiry. A tenant's edit is repaired after up to 7 s. Both pods may attempt one write.

**What cannot be fixed.** A stock client cannot tell a replayed unexpired CRL from the latest, and an RSA root with fewer than five shares signs none.

**Tests.** `TestCRLIsPublishedWithARevokedKeyAndNotServedWithoutAQuorum`, `TestNewControllerKeepsTheCRLOfAnRSARootThatCannotSign`, `TestManual/PodFetchesACRLThatIsTooLongForTheConfigMap` and those of
`kubernetes/internal/trust`. Two of these replace tests that asserted the frozen CRL and its service without a quorum.
