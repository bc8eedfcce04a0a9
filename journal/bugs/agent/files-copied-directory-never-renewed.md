# A directory that was copied without links was never renewed

**Found by** an independent tester of the agent's files.

**How it showed.** After a restore with `cp -rL`, `current` was a directory. `config check` passed and every write failed.

**Cause.** A link cannot be renamed onto a directory, and the check did not look at `current`.

**Fix.** `current` goes through [the check of every other name](files-overwrites-key-in-pem.md). A directory with a
receipt is moved to `current.<random>`, and a file that equals its copy there is replaced. Any other directory of that name
is refused, which `config check` reports.

**Test.** `TestWriteTakesOverACopyThatFollowedLinks` in `internal/agent`.
