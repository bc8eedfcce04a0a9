# Two parts of the certificate profile that stock clients rejected

Both are corrected for a genesis of state version 2. The profile follows the genesis, not the current
parameters: a certificate's bytes are derived again from its entry by signers and auditors, long after an upgrade.

## The root's URI name constraint

**Problem.** Deno 2.8, which uses rustls, rejected every certificate with `NameConstraintViolation`. OpenSSL, Go,
Java and Python accept the same chain, and the tests used only those.

| Option | Result |
|---|---|
| Remove the SPIFFE ID from the leaves | Not tried. They would no longer be SVIDs. |
| Remove all name constraints | Not tried. A machine that trusts the root would trust it for any site. |
| Remove only the URI constraint | Chosen. Deno connects, and DNS names and IP addresses stay constrained. |

Five colluding replicas could now sign a SPIFFE ID of another trust domain. A SPIFFE verifier selects the bundle by
the ID's trust domain, so it would not use this root for it.

## A service name beyond 64 characters

**Problem.** Such a name does not fit in a common name, so the common name was the bare service name, and ACME
refused an order for only the service's own 72-character name.

| Option | certbot | lego | Caddy |
|---|---|---|---|
| Accept the order, and keep `CN=<service>` | renews | gets a new certificate, but the ordered name's file keeps the old one | never renews |
| `OU=<service>` and no common name (chosen) | not run | renews | renews |

The first option was committed first, and passed a unit test of the order. It turned an immediate refusal into an
expiry hours later, which only real clients that renew showed; [the same mistake](acme-in-the-agent.md) had been
made before. Under a version 1 genesis the refusal therefore stays, and it names the identifier to add.
