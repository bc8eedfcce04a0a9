# `cert issue --csr` ignored a SEC 1 or PKCS #1 key.pem

**Found by** an independent tester of the core.

**How it showed.** The command wrote a certificate beside another key without complaint. Beside the right key, `cert verify`
failed.

**Cause.** Only PKCS #8 was parsed, and any error skipped the comparison.

**Fix.** `config.ParseSigner` reads all three formats. If `key.pem` exists and cannot be read, the command says that it could
not compare it.

**Options that lost.** Refusing an unreadable key would shut out an encrypted key, and one that only its service can read.
Those are reasons to use `--csr`.

**Test.** `TestIssueComparesATraditionalKeyWithTheCSR` in `internal/cli`.
