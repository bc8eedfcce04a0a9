# `doctor` passes a service file that every user can write

**Found by** an independent tester of the operator's tools.

**How it showed.** With a world-writable `agent.service_directory` or file in it, `doctor` reports `no file is writable by all`. Such a file can set a
`reload_command`, which the agent runs.

**Cause.** `checkHostModes` in internal/cli/doctor/host.go omits those paths.

**Fix.** `checkHostModes` checks the directory and the files that the agent loads from it. `checkProtected` alone is insufficient: it accepts a sticky
directory, in which every user can add a service file.

**Test.** `TestWorldWritableServiceFilesAreReported`.
