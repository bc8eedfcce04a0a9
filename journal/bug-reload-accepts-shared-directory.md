# A reload accepts a link to the directory of an unchanged service

**Found by** an independent tester of the agent.

**How it showed.** `septet config check` reports the shared directory, but SIGHUP applies the configuration. The changed instance gets its
new address and no more files, and the agent is unready. 17dd522 has it too. A new join also applies it.

**Cause.** `CheckChangedServices` and `selectUsableChanges` compare only the directories of changed services.

**Open.** `test/knownbugs/reload-accepts-shared-directory.py` shows it, and [its description](../test/knownbugs/reload-accepts-shared-directory.md) has a possible fix.
