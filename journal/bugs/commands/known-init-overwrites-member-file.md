# `replica init` overwrote an existing member.toml

**Found by** a reading of the commands that write files, confirmed on the real program.

**How it showed.** In a directory with another replica's `member.toml` and no `replica.toml`, the command exited with 0 and
replaced the file.

**Cause.** That one file was written with `replaceFile`.

**Fix.** The command refuses either file before it creates a key, and creates both exclusively. `replaceFile` is gone, so a
command either creates a file or updates it under a lock.

**Test.** `TestInitKeepsAnExistingMemberFile` in `internal/cli`.
