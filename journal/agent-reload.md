# Reloading the agent

SIGHUP ended the agent, so adding one service meant a restart. That closed the DNS port, emptied the name cache, cut every
Workload API stream and reissued every certificate that was only in memory.

## Options

Only the last was built, and none was timed.

| Option | Cost |
|---|---|
| Execute again and pass on the sockets | Any key could change, but the name cache and the keys in memory are lost, and a failed start has no way back. |
| Keep DNS, and restart all other components | The least code. One new service would still cut all streams and run every reload command of the host. |
| Compare the services, and replace only those that differ | The listeners must follow a changing set, and their own keys still need a restart. |

The instances are an immutable set behind one pointer, and the first start is a reload from the empty set. Everything that can
refuse a configuration runs before the first instance stops. [A registry](instance-registry.md) has since replaced that set.

## Smaller decisions

- **A changed listener refuses the whole reload.** Applying only the services would leave a state that no file describes.
- **Only new and changed services are checked.** An agent starts with an unusable service, which must not block all later changes.
- **A refusal makes the agent unready**, since its next restart would read the same files.
- **A missing service directory is an error.** Read as empty, it would deregister every endpoint in it.
- **Only the agent, `config check` and `doctor` read service files**, so one team's mistake stops no other command.
- **The Workload API authorizes each response.** It used to select a caller's instances when it accepted the connection.
- **Withdrawals are not stored.** If the agent stops first, the lease lapses as it always has.

## What went wrong

Traefik refused to start with its dynamic configuration in `traefik.yml`: in its working directory, that name is the static configuration.
