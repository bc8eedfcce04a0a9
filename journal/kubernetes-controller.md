# A Kubernetes controller that is one host with one process

**Problem.** Every instance needed a TOML entry and a reload, so a fleet on a scheduler could not use Septet. A prototype of 150 lines showed that a real
kubelet accepts Septet's certificates. It also showed what was missing: it joined namespace and account with a hyphen, a pod that asked for 3,600 s never
started, P-521 was refused, and a restart forgot every deleted pod.

## Who holds a key

| Option | Why not |
|---|---|
| An agent on each node, with the cluster's grant | any compromised node gets every identity |
| An agent on each node, with a grant for that node's pods | a grant would change with every scheduling decision, and whoever changes it is the controller again |
| **One host for the cluster, on trusted nodes** | chosen. The kubelet holds the pods' keys, and the API server limits a node to its own pods' requests |

The key is in a Secret that the operator creates with the token. An init container, `septet-kubernetes join`, adds the key with a compare-and-swap and then enrols it.
Agents and relays use the same command as StatefulSets. With a key in an `emptyDir`, each new pod would need a token, so the manifests would stop working when that expired.
A grant needed at least one service, so agents got the new grant `_none`. An empty list would have been covered by every operator's scope.

## Endpoints come from pods, not from EndpointSlices

EndpointSlices are the obvious source. But a tenant with the `edit` role of older clusters, or any controller that it drives, can write one with any address and a forged `managed-by`
label. And any node can create a **mirror pod** in any namespace with any labels, which the EndpointSlice controller then lists. Checking slices against pods needs
a watch of the pods, and so does releasing the instance of a deleted pod. With that watch, the selector, the readiness and the target port take 40 lines, and a change has one hop less.

Mirror pods also reach the controller's own Services, where a node could answer CoreDNS. A ValidatingAdmissionPolicy refuses them in `septet-system`.

The instance ID is the pod's UID. A name such as `db-0` would be nicer in DNS, but revoking it would block the replacement, two clusters would conflict, and
the SRV target must be a name in the certificate. A service account whose name is no DNS label is denied. Hashing such names would give an identity that nobody can write in a policy.

## Failover

The leader is the host's process `kubernetes`, and a successor [adopts](incarnations.md) its registrations with one entry. Three things were needed beyond that.

- **controller-runtime's election is the wrong one.** Its leader exits when it cannot renew the Lease. After an outage of the API server of 21 s, every pod would then
  be marked down while it runs. Here the Lease only chooses: the adoption fences the old process, and a resource version guards each answer. A leader stays until it sees another holder or its own adoption.
- A leader that reaches the API server and not the replicas would keep the Lease and send no heartbeat. A pod now competes only while a quorum answers its syncs. Requiring the announced CRL as well could end a term during any fetch of it.
- An adopted agent registers again under a random label, which is right for a clone. For a former leader it would bring back the endpoints of pods that have since gone, so it stops.

The process test found that client-go's `ReleaseOnCancel` lets a paused leader release its successor's Lease: it reads the new resource version, and compares the holder that it
saw last. The controller releases the Lease itself.

Nothing renews the lease of an endpoint without a certificate, and the listing has no end of a lease. Extending all at each failover costs 50,000 entries. Starting a timer at each failover
lets frequent failovers outlast the lease. So each pod has a slot, from its UID and the wall clock, which needs no state: a failover with 50,000 pods logged 237 entries.

## Shares

I first meant to pass the grant's size as a flag. But a flag that exceeds the grant silently ends the fair share, and without the grant's patterns a tenant
outside them makes the controller send requests that the replicas refuse and charge to the host. `unauthorized` also covers both a name outside the grant, which must be denied, and a
revoked controller, which must not be, since a denial is final. So a host now reads its grant with a proof (`GetGrant`), and a request is denied only under a grant that was read after it arrived.

| Resource | Rule |
|---|---|
| Work queues, and the reconciler's requests | round robin by namespace, which also divides the host's rate |
| `max_instances` | a namespace may hold as many as remain free. The count is the reconciler's, so it includes pending releases and survives a failover |
| The allowance of released certificates | the same rule, on the certificates that the leaders have requested, whose counts [survive a failover](bugs/authorization/kubernetes-share-resets-at-a-failover.md) |
| One pod's certificates | 16, then one per 10 s, so that a node cannot use up its pods' namespaces |
| One pod's Services | 32. Comparing 5,000 would have blocked the loop that sends heartbeats |

The rule depends on the order of arrival, so a successor waits for the listing and keeps what that has. Otherwise a failover would withdraw the endpoints of whichever large namespace it met last.
An operator who lets a tenant create many namespaces needs a ResourceQuota too: each takes half of what is left.

Once relays carried every call, the controller used its cluster's own, on untrusted nodes. One such node has every relay's key, and could hold each request for up to 80 s. It now calls only replicas.

## The CRL

A ConfigMap in every namespace would need the right to create ConfigMaps everywhere. The tenant creates `septet-trust` instead, and RBAC limits the controller to that name.
That also gives the roots to clusters without ClusterTrustBundles. HTTP serves CRLs beyond 1 MiB. It does not serve the roots, which nothing would authenticate.

## What the real programs showed

- The API server demands a lifetime from one hour to `maxExpirationSeconds`, so 3,600 s must be exact, backdating included; a `notBefore` within 5 minutes; and a refresh at least 10 minutes
  from both ends. So no test waits for a kubelet's renewal; they send a second request for one pod.
- The kubelet, also in 1.37, does not invalidate a ClusterTrustBundle that has a signer and is selected by `name`. The manual did that at first, and the rotation test timed out. It selects by signer.
- `FromUnstructured` zeroes a field with the tag `json:"-"`. That lost the time of arrival, and a request just after a wider grant was denied.
- cert-manager's webhook lets its approver approve only an issuer kind that discovery lists, hence a CRD without objects.
- kustomize merges container ports by number, and dropped UDP beside TCP.

k8s.io/api has no `v1alpha1` PodCertificateRequest any more, and cert-manager's types need other library versions. Both are read as unstructured JSON into one struct.
conda-forge's newest Kubernetes is 1.34.3, so CI runs `v1alpha1`, and checks the status for `v1` against the published type. `.ci/run kubernetes-v1` builds 1.37.2 from its Go modules, which took
about 10 minutes on four threads. Every test passes in that mode, with `v1` and its kubelet. `v1beta1` has not run.

A second reading of the election, the join and the RSA issuer found [one bug](bugs/endpoints/kubernetes-successor-with-outdated-watch.md), and no way to another namespace's identity.

## Limits as built

- The standby takes over within 2 s if the leader is stopped, 9 s if it dies, and 7 s if it loses its route to the replicas.
- A namespace gains an instance only while it holds fewer than remain free. The same rule divides six times as many unexpired
  certificates.
- If the controller starts while an RSA root cannot sign and the CRLs exceed a ConfigMap, that root's CRL is missing until it can.

## Open

- Make `v1` the default of CI once conda-forge has Kubernetes 1.37.
