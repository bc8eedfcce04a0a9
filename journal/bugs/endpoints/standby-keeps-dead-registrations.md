# A standby keeps a dead process's ports or endpoint in DNS

**Found by.** An independent tester of [standbys](senders-dropped-standbys.md). Each case has the cause of one that remains there, and 17dd522 has both causes.

**How it shows.**

1. A second process registers a running program's address with other named ports, and exits. Its ports resolve until the program's renewal.
2. A program takes over an instance and its address from an agent that was restarted without it, and dies. Its endpoint stays in DNS.

**Cause.** In 1, the latest request sets the options, and a standby stores none. In 2, the host is a standby for one lease, and its heartbeats name no instance.

**Failed attempts.** Each made its script hold, but removed a running process's endpoint from DNS and failed `TestEndpointStaysUntilItsLastProcessIsMarked`.

1. A registration with other ports dropped the standbys. The survivor's endpoint left with the second process.
2. A registration with a sender ID dropped the host as a standby. The log cannot distinguish this agent from one that still has the instance.

| Option that lost, on paper | Reason |
|---|---|
| An `Identity` repairs its ports, as an agent does | Lookups do not name the sender, so two running processes would overwrite each other's ports. |
| A standby stores its options, and a mark promotes it | It changes the record's format, and could restore a dead program's ports behind the sender 0, or an alias that is no longer granted. |
| An agent withdraws at its start the instances that it no longer has | That removes the endpoint of a program that has registered first. |
| Each run of an agent has a sender ID | An ID per boot [was undone](../names/names-sender-regressions.md). |

**Fix.** Each process has [its own registration](../../incarnations.md), with its own options, and a restarted agent
[releases](../../host-reconciler.md) only its predecessor's.

**Tests.** `FailedRestartRestoresTheAddressAndThePorts` and `EndpointThatMigratedToAProgramEndsWithIt` in `workloads.TestIncarnations`.
