# RSA certificates for pods

The controller used only the Ed25519 root, and [only workloads that ask](rsa-issuer.md#who-trusts-it) may trust an RSA root.

| How a pod asks | Assessment |
|---|---|
| `userAnnotations` of the volume | `v1alpha1` has none, and a ClusterTrustBundle would still need a second selector |
| An annotation of the pod | it can change while the pod runs, and RBAC cannot name it |
| **A second signer name, and a second issuer name for cert-manager** | the same in each API version; RBAC's `sign`, `attest` and `approve` name it |

The manual's pods select bundles by signer with an empty label selector, so an RSA bundle under the first signer would have reached all of them.
The ConfigMap has a second name too. Further keys in `septet-trust` would have put three copies of the CRL under one limit of 1 MiB, for workloads that need one.
A field selector has one value, and RBAC limits a watch to a name only with one, so each issuer has its own watches. Each has its own workers as well: a request holds one for up to a minute while a root cannot sign.

A controller that has just started has the logged CRL a round trip before the RSA signatures. Publishing it at once would remove the RSA CRLs from every ConfigMap
at each restart, and nginx rejects a certificate whose root has none. Waiting without a limit would let a root that cannot sign stop all revocations. It waits up to 5 s.

## Extra names

The controller's grant covers every namespace, so something that a tenant cannot edit must say which namespace may have which name.

| Option | Assessment |
|---|---|
| A grant for each namespace in the log | The controller is one host with one grant, and each new team would need the admins. |
| A ConfigMap in `septet-system` | One more watch, and a refusal is final while a watch may lag. |
| **An annotation of the Namespace, read for each such request** | Chosen. The roles `edit` and `admin` cannot change it. Requests without extra names make no call. |

A pod asks in its volume's `userAnnotations`, which cannot change and belong to one signer. `v1alpha1` lacks them, so only `.ci/run kubernetes-v1` tests that with a real API server.
A pod's own IP address cannot be named in advance: the kubelet mounts the volume before the pod has one.
