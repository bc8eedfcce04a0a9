# The agent destroyed a user's bundle.pem and crl.pem

**Found by** an independent tester of hosts, from a lead in the code.

**How it showed.** A service that moved from another CA had files with those names. `config check` passed, and after the first
write their content was in no file.

**Cause.** Only `key.pem` and the extra files were guarded.

**Fix.** [The check of every name](files-overwrites-key-in-pem.md) keeps such a file as `NAME.<hash>`, and the agent logs that.

**Test.** `TestWriteKeepsACopyOfAUsersFilesAndLinks` in `internal/agent`.
