# Extensions, flags and filters were dropped silently

**Found by** an independent tester, after [the fix for names in a CSR](csr-names-dropped.md).

| Input | Result | Now |
|---|---|---|
| A CSR with `keyCertSign`, a policy, name constraints, Must-Staple or an unknown critical extension | a certificate without it | refused |
| The same, or a CA or code signing, through ACME | the same | `badCSR` |
| `--valid-for` without `--out`, or of 2 days for an operator | submitted at once; cut to an hour | refused |
| `name lookup a.web.svc --instance b` | the endpoint of `b` | refused |
| `log search --operation SetGruop`, or `--since` after `--until` | "no match", which reads as a proof of absence | refused |
| `log search --host 'web-*'`, and `instance list --service @wiki` | no row, although the other filters take these forms | the rows |

**Cause.** The first check listed what to refuse. It now lists the extensions to tolerate: those that keytool, `certreq` and `openssl.cnf` add unasked. Refusing every key usage that the
certificate lacks was rejected, since `v3_req` asks for `nonRepudiation` and `keyEncipherment` with any key.

**Tests.** `TestIssueRefusesACSRThatTheCertificateWouldNotSatisfy`, `TestNoFlagValueIsDropped` and `logsearch_test.go` in `internal/cli`; `TestExtensionThatTheCertificateWouldLackIsRefused` in `internal/agent/acme`.
