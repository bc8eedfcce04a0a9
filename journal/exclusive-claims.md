# The state machine decides who may claim an instance

**Problem.** The agent checked a claim with a lookup. A name shows neither who has registered an endpoint, nor a process without one, and the lookup
precedes the Issue. So it refused the last endpoint of a dead host, took that of an unhealthy process, and replaced a concurrent one.

**Decision.** From state version 5 on, a claim's Issues have `IsExclusive` until one commits. The cluster refuses one while a command has set the endpoint, or another
live process has a registration. The rules for other hosts are unchanged, so a claim moves an instance as any request does.

| Question | Chosen | Others, all rejected on paper |
|---|---|---|
| Which requests have the flag | Issues until the first certificate | On every request, a later `name register` would stop the renewals of a running command. |
| Register | none is sent before that certificate | A flag there is a second format, for an instance that has no certificate to serve with. |
| A restart, or a lost receipt | An Issue that repeats its own registration's address passes. | Passing with any own registration lets a claim replace a command's endpoint while the last claim's release is pending. |
| The refusal | `conflict`, whose reason gives status 409 | A new code must be known wherever refusals are confirmed. A liar that changes the reason only turns 409 into 403. |
| Before the raise | The lookup stays, for state version 4 only. | Without it, every claim would replace a command's endpoint during an upgrade. |

A refused claim still sends a Deregister and a Release, since a liar may have kept its Issue. That Deregister removed a command's endpoint if the agent
still had a registration without an address. Version 5 keeps the endpoint, as it does for a Release.

`TestRandomClaimsAndFaultsLeaveWhatWasAskedFor` runs real commands on two hosts through claims, exits, kills, registrations and restarts. It compares DNS with a
model after each step, and searches the agents' logs for the removal of a running command.
