# One hung volume blocked `systemctl reload septet-agent`

**Found by** an independent tester of the agent and its interfaces (script `clients5-hung-volume-blocks-unit-reload`).

**How it showed.** `septet config check` did not end, so the unit sent no SIGHUP.

**Cause.** The check had no timeout, and preceded the signal although it also covers unchanged instances.

**Fix.** The unit sends the signal first, so only the agent decides what it refuses. The check then reports each problem, with a timeout of 10 s for each instance. It cannot skip the unchanged instances, since it does not know the agent's configuration.

**Cost.** `systemctl reload` with an invalid configuration leaves the agent unready, as SIGHUP does. With a broken unchanged instance it applies the changes, and still fails.

**Test.** `agent.TestCheckNamesTheInstanceWhoseFileHangs`.
