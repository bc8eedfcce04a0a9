# `cert issue` destroyed a private key in an existing cert.pem

**Found by** an independent tester of the agent's files.

**How it showed.** With a certificate and its key in `cert.pem` of `--out`, the command exited with 0 and the key was gone.

**Cause.** The command guarded only `key.pem`.

**Fix.** It uses [the agent's check](files-overwrites-key-in-pem.md) for all four names, before it sends the request and
again before it writes. `.generated-keys` now lists every file that it wrote, so that its own files need no copy.

**Options that lost.** Recognising its own files by their content cannot tell its `bundle.pem` from one to which the user has
added a root.

**Cost.** A directory from an earlier release has only the key's digest, so its certificate and receipt are copied once.

**Test.** `TestIssueDestroysNoFileOfTheUser` in `internal/cli`.
