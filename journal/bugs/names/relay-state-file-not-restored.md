# A relay's state file and a replica's pid file were written only once

**Found by** an independent tester, who repeated [the agent's case](../../agent-resources.md) with the other programs.

| Deleted while it runs | Before | Now |
|---|---|---|
| A relay's state file | absent until the next epoch, so a restart had only the configured addresses | written within a second |
| A replica's `pid_file` | absent, so a script could not stop it | written within 2 s |
| A replica's data or key directory | it exits at its next write; without `data/wal` it reports that a restart would lose data | unchanged |
| An auditor's directory | it exits at its next save, within a minute | unchanged: memory holds only the last file of the search index |

**Tests.** `TestRelayWritesADeletedStateFileAgain` in `test`, and `TestDeletedPIDFileIsWrittenAgain` in `internal/cli`.
