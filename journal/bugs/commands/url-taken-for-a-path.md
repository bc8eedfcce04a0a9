# A URL was taken for a relative path

**Found by** an independent tester.

**How it showed.** `septet log mirror http://host/log` exited with 0 and reported that the URL "has entries 0 to 59". The backup was in the local directory `http:`.
`s3://` did the same in `--out`, and `workload_socket = "unix:///run/…"`, the form that clients use, passed `config check`.

**Fix.** A value that begins with a scheme is refused wherever the help or the configuration expects a path. `./s3://…` still names such a directory.

**Test.** `TestURLIsNotTakenForAPath` in `internal/cli`.
