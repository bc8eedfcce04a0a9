# Endpoints registered under state version 1 stayed unmonitored

**Found by.** An independent tester of upgrades.

**How it showed.** An agent that was killed 45 s after the upgrade from state version 1 was still in DNS a minute later.

**Cause.** Only a request under a later version can ask for monitoring, and nothing repeated the registration before the next renewal. An
unhealthy instance lacked its own name for the same reason.

**Fix.** An Identity remembers that its latest request lacked those options, and repeats it within 5 s of a fresh head of a later version.
It takes that head from the resolver, since the client's own may be minutes old.

**Cost.** The upgrade from version 1 causes one Register for each endpoint of a running agent.

**Test.** `TestAgentRegistersAgainWhenStateVersion1Ends`.
