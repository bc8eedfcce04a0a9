# A node got every further name of a namespace in which it ran one pod

**Found by** an independent tester of the controller, with `kube-node-gets-further-names`, on Kubernetes 1.37.

**Symptom.** A node asked for its own pod's certificate, with `unverifiedUserAnnotations` that the pod's volume lacked, and got `pay.shop.example.com`.

**Cause.** The API server compares a node's request with the pod's node, account and signer, and with nothing else. The controller kept only whether a volume names the signer.

**Fix.** The cache keeps each volume's issuer, `userAnnotations` and `maxExpirationSeconds`. A request without a volume that has its annotations is denied as `PodMismatch`.

The other options of both kinds of request were compared with the certificates:

| Option | Was | Is |
|---|---|---|
| A pod request's `maxExpirationSeconds` | a node could exceed the volume's | capped by the volume's |
| A pod request's key type | any supported one | the same: the node holds the key in either case |
| cert-manager's `subject`, and a `commonName` without a dot | dropped | the same, as with ACME, and now in the manual. [Refusing them ended renewals](kubernetes-subject-ends-renewal.md). |
| cert-manager's `usages` | a subset gets both TLS usages | the same, as through every interface, and now in the manual |

**Cost.** The cache needs about 50 bytes more for each pod with a volume.

**Tests.** `TestPodRequestOfVersion1`, and on Kubernetes 1.37 `TestOnlyWorkloadsThatAskGetTheRSARoots/ExtraNames`.
