# With a hung user database, the agent was ready without its socket

**Found by** an independent tester of the agent's fixes. No release had it: 717bba9d did not finish its start.

**How it showed.** After a restart with a hung `/etc/passwd`, `/readyz` named no problem. But `agent.api_socket` did not exist, and an instance that the configuration no longer had was still in DNS after 40 s.

**Cause.** Two fixes met. The socket opens only once the users of `[[claim]]` are known, and the predecessor's instances stay until 6 s after that. Nothing reported the wait.

**Fix.** The wait is a problem of the socket, so the agent is unready and names the cause. The removed instance still stays until the database answers: a listing does not tell it from that of a running command, which a timeout would withdraw too.

**Cost.** None.

**Test.** `TestAgentIsUnreadyUntilTheUsersOfClaimsAreKnown` in `internal/agent`.
