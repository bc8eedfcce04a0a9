# ACME in the agent, without challenges

**Problem.** lego, certbot and Caddy should get certificates unmodified. A lying replica sees everything
that it is sent, and external account binding (EAB) is a shared MAC key.

| Option | Result |
|---|---|
| ACME at the replicas | Not built. A replica that holds the MAC key can bind its own account, and the client checks no receipt. |
| ACME in the agent, with http-01 or dns-01 | Not built. The agent controls both the name and its address, so the challenge proves nothing. |
| ACME in the agent, EAB to one instance, orders that start ready | Chosen. Only the CSR's public key leaves the host. |

The binding is to an instance, not a service, because an `Issue` names an instance and a lease belongs to
one. The agent also keeps its own certificate for that instance. That doubles the instance's log entries,
but the lease, the endpoint and the health check then work as for any other, whenever the client renews.

## The common name: a wrong guess

The common name was the bare service name, which always fits in 64 characters. I expected lego and certbot
to copy it into their renewal orders, so I accepted it as an identifier and told lego users to list it
first. Both passed. Caddy 2.6.2 got its first certificate and never another: it stores a certificate under
the ordered name and renews under the common name, so it looked for `wiki/wiki.key` once a second and
served the expired certificate until the test timed out after 120 s. A test of the first issuance alone
would have passed.

| Option | Cost |
|---|---|
| Tell Caddy users to add the bare name as a site | Not tried. Whoever misses the advice fails hours later. |
| No common name | Not tried. nginx has no variable for alternative names, so it could not authorize. |
| `<service>.svc.<domain>`, or the bare name beyond 64 characters | Chosen. The subject has two forms. |

An order must now include the common name, so a Caddy site for only the instance's name is refused at
once, with the remedy, instead of expiring. With the change, Caddy renewed across an agent restart in 16 s
with 30-second certificates, and the advice for lego was removed. For longer names see
[the certificate profile](certificate-profile.md).

## Smaller choices

- **TLS.** The root excludes IP addresses, so no certificate can name 127.0.0.1. The listener presents an
  ordinary instance's certificate, and the agent's DNS resolves that instance's name to the listener. Plain
  HTTP is allowed only on loopback.
- **Accounts** are one versioned file per instance, with a hash of the binding key, so replacing the key
  ends them. The 65th evicts the least recently used, since a refusal would lock out a container that
  registers at each start. An undecodable file is set aside: accounts can be made again, and the other
  instances must keep renewing.
- **Orders** are only in memory. They live for milliseconds, and every client starts again after a failure.
- **JOSE** is go-jose. It accepts more than RFC 8555 allows, so the outer JSON is checked for exactly three
  fields and passed to the compact parser.

## Limits of the listener

| Limit | Value | Beyond it |
|---|---|---|
| Accounts per instance | 64 | the least recently used is deleted |
| Orders per instance | 32, for 1 hour | the oldest is deleted |
| New orders and account changes per instance | 1 a second, in bursts of 32 | `rateLimited` |
| Time to issue | 1 minute | the order becomes invalid |
| Request size | 32 KiB | `malformed` |
| Connections | 1,024, or a sixteenth of the file limit | the busiest source loses its least recently used one |
| Account keys | ES256, ES384, EdDSA, RS256 of 2,048 to 8,192 bits | `badSignatureAlgorithm`, `badPublicKey` |
