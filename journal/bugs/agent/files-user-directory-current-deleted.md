# The agent deleted a user's files in a directory named `current`

**Found by** an independent tester of the fixes to credential files.

**Symptom.** A user had copied the files of `cert issue` to `current`, beside a private key of their own. Two renewals after the agent took over, that key was gone.

**Cause.** [An earlier fix](../authorization/authority-copied-directory-failed-write.md) took `current` for a copied generation by its receipt alone, and a generation is removed with all its content.

**Fix.** Each entry is judged by itself. It stays only if it is a regular file with one of the agent's names, and its content is in a generation, or beside `current` and
recorded by `cert issue`. In a copy without hidden entries, an equal file beside `current` suffices if there is a CRL, which `cert issue` never writes. All other entries move to `current.<random>` first.

**Options that lost.** Checking names alone would still delete a user's `current/bundle.pem`, or the `key.pem` of a `--csr`. Keeping the whole directory because of one
entry would bring back the two bugs of the earlier fix.

**Tests.** `agent.WriteKeepsAUsersEntriesInACopiedGeneration`, `agent.WriteKeepsAUsersKeyThatIsAlsoInCurrent`.
