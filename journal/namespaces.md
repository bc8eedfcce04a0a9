# Namespaces

Kubernetes names an identity by a namespace and a service account. A first prototype joined them with a hyphen, which gives `a-b` with `c` and `a` with `b-c` one identity.

## The name inside Septet

| Option | Result |
|---|---|
| A third field in `InstanceName` | Every key, leaf, query, flag and JSON object changes, and each place that forgets the field merges two identities. |
| `NAMESPACE/SERVICE` | The slash already separates the instance, in commands and in the hashed keys of both tries. |
| `NAMESPACE:SERVICE` | `Dial` and gRPC targets take `host:port`. |
| **`SERVICE.NAMESPACE` in the existing string** | Chosen. No label has a dot, so it is injective, and it is how Kubernetes users write it. A place that knows nothing of namespaces still keeps two identities apart. |

Replicas (`r1.replica`) and relays (`_relay.dc1`) already had dots, and commands accept `billing.svc` for the DNS name. So `replica` and `svc` are reserved. Only a maximum length changed in the encoding (71 to 127), not a byte.

## The DNS name

My first guess was Kubernetes' own `billing.prod.svc.<domain>`. That is already the name of instance `billing` of service `prod`, and it is in certificates: a host that is granted `prod` could
have impersonated every service of that namespace. `billing.svc.prod.<domain>` collides with the stale zone and with the service `svc`. `billing.prod.ns.<domain>` has a subtree of its own, and with `ns.<domain>` in the search
path `billing.prod` resolves as it does in a cluster. An alias `ns` stays valid, since an alias has no names below it; the zone only never denies that name, because NXDOMAIN would deny all namespaces (RFC 8020).
`FuzzDNSNamesAreDistinct` checks that each DNS name gives back its instance.

## Patterns

Patterns were plain prefixes, so `web-*` would have covered `web-x.kube-system`, in every existing grant and in every `ServerTLSConfig`. A pattern now matches the label and the namespace separately. The exception is `*`:
it is documented as every service and is the admins' scope, and excluding namespaces from it would have hidden pods from `audit --watch '*'`. One function, `schema.MatchesService`, replaced two.

## Lengths

A service of 127 characters fits neither a subject attribute (64) nor the instance label under which a large dual-stack service is listed (63). The first becomes two units, and the second a digest.
With a domain of more than 58 characters the instance's DNS name can exceed 253, and the request is refused.
