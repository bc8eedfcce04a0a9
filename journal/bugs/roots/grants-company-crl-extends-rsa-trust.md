# Workloads trusted the company's CA above an RSA root

Two bugs with one cause. An independent tester of grants found the first, with the script `grants-company-crl-extends-rsa-trust`. The second was a limit in the manual.

## Symptom

1. The manual said to deliver the company's CRL with `root add`. Every workload then accepted RSA certificates, without `trust_rsa`.
2. After `rsa retire`, a workload that had a successor under the same CA still accepted the retired root's chain.

## Cause

The anchor in a workload's bundle was the company's root. So nginx needed that CA's CRL, and every CA that it had ever signed was trusted.

## Fix

- From state version 5, `rsa certify` logs the dealer's self-signed certificate in place of the company's root. The chain that a workload presents is unchanged. No format changes, but an agent of 717bba9d
  cannot read back a stored chain whose top CA is not in its bundle, so the command waits for the raise.
- `root add` refuses a CA above such a root, and `rsa certify` a chain below an extra root.
- For a root with the old anchor, the extra root is still accepted, and goes only to the workloads that trust RSA roots. That needs no state version. From version 5 the state removes it when the last RSA root
  below it retires, since every workload would get it then. A successor with its own anchor does not count: an independent tester found that its chain kept the company's issuing CA
  in the bundle, through which clients that take every certificate there as an anchor accepted the retired root (`rsa.IssuingCAOfAnEarlierRootRetiresWithIt`).

| Option | Why it lost |
|---|---|
| `rsa certify` takes the company's CRLs | It leaves the second bug, and needs the admins for each new CRL. |
| The signed certificate as the anchor | OpenSSL needs a self-signed one, unless the program sets a flag that nginx lacks. |
| Accept the extra root, and withhold it from other workloads | It would not do what the admins had asked, without telling them. |

**Cost.** The CA must keep the requested subject and key identifier, or the two certificates would not be interchangeable. The dealer now derives the identifier with SHA-1, as most CAs do. A cluster that
migrates from the company's CA needs a self-signed RSA root until that ends. An existing root gets the new anchor only by a new dealing, since the log lacks its self-signed certificate
(`rsa.KnownBugRootOfStateVersion4KeepsTheCompanyAnchor`).

No fix is possible for a trust store that no agent updates: with the company's root and no CRL, it has the same inputs before and after the retirement.

The script stops at the refused `root add`. A copy that takes the refusal as a pass holds, and still shows the bug in 717bba9d.

## Tests

`rsa.WorkloadsDoNotTrustTheCompanyCA`, `rsa.CompanyCAOfAnEarlierRootReachesOnlyWorkloadsThatTrustRSA` and `state.ExtraRootInTheChainOfAnRSARootRetiresWithIt`
