# A slow reload command makes the agent unready

**Found by** an independent tester of the pause after `reload_command` (e5e732b4), which caused it.

**How it showed.** A revocation arrived at the start of a command of 27 s. `/readyz` reported a pending write for over a second, in 3 of 3 runs.
The agents of 4f88ff48 and 17dd522 stayed ready, as does the current one with a command of 20 s.

**Cause.** The command and the pause together exceed `maxWriteDelay`.

**Fix.** The pause does not count towards `maxWriteDelay`. Raising that limit would also have delayed the report of a hung volume.

**Test.** `agent.TestReloadPauseDelaysACertificateToo`.
