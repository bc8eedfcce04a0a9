# A reload accepts a link to the directory of an unchanged service

**Found by** an independent tester of the agent.

**How it showed.** `septet config check` reports the shared directory, but SIGHUP applies the configuration. The changed instance gets its
new address and no more files, and the agent is unready. 17dd522 has it too. A new join also applies it.

**Cause.** `CheckChangedServices` and `selectUsableChanges` compare only the directories of changed services.

**Fix.** Both call `checkNewDirectories`, which compares each new directory with those of all services. It follows only
the links that a write follows, so a workload's link blocks no reload.

**Cost.** If a new directory exists, the hung volume of another service delays the reload by 2 s.

**Test.** `TestMoveToTheDirectoryOfAnUnchangedServiceIsRefused` in `internal/agent`.
