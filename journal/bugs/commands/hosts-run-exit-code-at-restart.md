# `septet run` exited with 1 if the agent stopped before the first certificate

**Found by** an independent tester of the agent (`hosts-run-exit-code-at-restart`).

**How it showed.** It printed "call the agent: EOF" at once, with the exit code of a failed command.

**Cause.** The first failed attempt was final.

**Fix.** Only a refusal, or a first attempt that finds no agent, is final. Anything else is repeated until the timeout, whose error names the last failure.

**Cost.** An agent's answer of 503 ends the command only at the timeout.

**Test.** `TestClaimIsRepeatedIfTheAgentStopsBeforeTheFirstCertificate` in `internal/cli/runner`.
