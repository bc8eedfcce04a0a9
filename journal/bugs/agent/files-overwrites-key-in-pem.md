# The agent destroyed a private key in an existing cert.pem

**Found by** an independent tester of the agent's files.

**How it showed.** The directory had a `cert.pem` with a certificate and its key, as HAProxy uses. `config check` passed, the
agent became ready, and the key was in no file. A user's `bundle.pem`, `crl.pem` and symbolic links were replaced too.

**Cause.** Only `key.pem` and the extra files were guarded.

**Fix.** One function in `credentials` judges every name, for the agent, `config check` and `cert issue`. Septet's own links
and the files whose digest `.generated-keys` lists are replaced. Any other file with a private key is refused. Everything
else is first kept as `NAME.<hash>`, by a hard link that preserves its owner and mode. A reload command that appends the
generated key to `cert.pem` causes neither a refusal nor a copy.

**Options that lost.** Refusing every foreign file would stop renewals where a placeholder or a damaged file is replaced
today. Only copying would save the key, but leave HAProxy with a `cert.pem` that has none.

**Cost.** Six `lstat` and `readlink` calls, twice for each write. An unreadable file is refused, since it may hold a key.

**Test.** `TestWriteRefusesAUsersKeyUnderAnyName` and `TestWriteKeepsACopyOfAUsersFilesAndLinks` in `internal/agent`.
