# A reader of the top-level files can get a certificate and a key of two renewals

**Found by** an independent tester of the agent's files. No agent can fix it, so it is one of the [trust model's limits](../../../docs/trust-model.md#limits).

**Symptom.** A workload opens `cert.pem`, a renewal switches the files, and the workload opens `key.pem`. The two do not match.

**Cause.** The two opens are separate system calls, at any distance in time. A reader that opens `cert.pem` before the switch and `key.pem` after it sends the file system
the same request for `key.pem` as one that opens both after it. They need different keys, and get the same file.

| Option | Why it fails |
|---|---|
| One key for all renewals | It is the only way for both readers to match. Each certificate is promised a new key, and a leaked one would never expire. |
| Both keys in `key.pem` | TLS libraries load the first. |
| Switch only when no file was opened recently | It narrows the window and does not close it, and a busy reader would postpone a renewal until the expiry. |

The reload follows each switch, so a workload that is reloaded loads a matching pair next. `current` and `combined.pem` always give one.

**Test.** `TestReaderOfAResolvedGenerationGetsOnePairAcrossARenewal` in `internal/agent` checks the remedy.
