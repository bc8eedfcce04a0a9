# Tests that could be skipped silently in CI

**Found by** a review of the tests. `go test` prints `ok` for a package with skipped tests, and only those that used `harness.RequirePrograms` failed under `.ci/run` instead.

| Skip | Where | Under `.ci/run` |
|---|---|---|
| no `dig` or `kdig`; no `ip`; no network namespace | `dnsserver` | fails |
| not root | `agent`, `workloads` | fails |
| no OpenSSL | `pki` | fails |
| a cipher suite other than AES-128 | `transport` | fails |
| `strace` cannot trace | `dataloss` | fails |
| not Linux | `test`, `operations` | fails |
| no micromamba, which set `SEPTET_TEST_SKIP_SERVERS` | `workloads` | the installation fails; the variable is gone |
| a missing program; no mount namespace | `harness`, `workloads` | failed already |
| `-short` or `-race` | `sim`, `liar`, `evidence`, `test`, `operations` | an earlier step runs each package without them |
| no `-generate` | `golden.Generate` | still skipped: it writes new golden files and checks none |

**Fix.** `testutil.SkipForMissingRequirement` replaces the helper of package harness, so that unit tests can use it. The linter forbids any other call of `Skip` without a stated reason.
Parsing `go test -json` lost: it needs a list of the tests that `-short` may skip. As a result `.ci/run` needs root, while `go test ./...` does not.

**Chaos scenarios.** CI now also runs `churn`, and `quorum-loss` and `liars` with `--nine`. Each of the two runs passed 6 of 6 times on a loaded machine, in 25 to 40 s, and no write with a quorum took over 0.6 s.
They run side by side. Like the other chaos tests, they fix the faults but not the interleaving.
