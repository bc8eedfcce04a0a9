# Five small faults of the operator's tools

**Found by** independent testers, who saw each in passing. There were no scripts.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `log search --serial 1267` missed the certificate that OpenSSL prints so. | Digits without a letter or a leading zero were taken as decimal. | An even count of digits matches both readings. Refusing them would break the documented decimal form. | `TestSearchTakesAnAmbiguousSerialNumberBothWays` |
| `log get` printed no type or field for a recovery. | The entry type was missing from a switch. | It prints the plan. | `TestRecoveryEntryIsDescribedByItsPlan` |
| `group set --out` wrote a request above 32 KiB, which failed only after the admins had signed it. | Only the submission checked the length. | Writing and signing a request file check it. | `TestRequestThatCannotBeSubmittedIsNotWritten` |
| The packaged manual had dead links. | A release copied only `docs/`. | It also copies what the manual links to, which is mostly the journal. | `TestReleaseArtifacts` in `test/operations` |
| After a listed loss, the runbook said to do nothing about the revoked certificates. | It assumed that an agent holds each one. | It names `cert issue` and ACME clients, which Septet cannot make renew. | none |

The first three tests are in `internal/cli`.

**Cost.** A release grows by the journal's 4 MB, before compression.
