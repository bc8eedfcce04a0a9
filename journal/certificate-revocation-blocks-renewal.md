# Revoking a certificate blocks its instance

**Problem.** At first, revoking a certificate removed the instance's endpoint and allowed renewal. Reading
that rule together with the agent showed two surprises:

1. The agent replaces a certificate that the CRL lists. An operator who revoked a compromised service's
   certificate would see the service get a new key, and its endpoint back, about a minute later.
2. If the revoked certificate was an older one, or one from ACME, the agent had nothing to replace. The
   endpoint stayed away until the next renewal, up to 3.6 hours, while the agent reported ready.

| Option | Why not |
|---|---|
| Keep the rule, and point to `instance revoke` | the default fails open, and the second surprise stays |
| Block until the certificate expires | the compromised service returns by itself, hours later |
| Agents register again after each new CRL | 160,000 requests per revocation |
| Block by default; `keep_instance` revokes and changes nothing else | chosen |

None of these was measured. Each of the two remaining behaviours has one meaning: "this instance is not
trusted" and "this key has leaked". The block reuses the flag of a revoked instance. The lease stays until it
lapses, so the instance's other certificates can still be revoked. The cost is that a mistaken revocation
needs a new instance ID.
