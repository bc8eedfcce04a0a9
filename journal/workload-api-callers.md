# Workload API callers are identified by user and group

**Problem.** The SPIFFE Workload API has no client authentication. The agent must work out who is calling.

| Option | Result |
|---|---|
| Executable path, cgroup or systemd unit, found from the process ID | Not built. The ID can be reused between the connection and the lookup, and reading `/proc` of other users needs privileges. |
| One socket per instance, protected by file modes | Not built. SPIRE's users have one path for all services. |
| The effective user and group from `SO_PEERCRED` | Chosen. The kernel records them at `connect`, so there is no race. |

Services that share a user and group therefore share identities.

The socket is open to everyone, so a global connection limit would let any user starve the workloads. Each
mapped user has its own budget, and all unmapped ones share one.

A caller's default SVID is the first in the response. If the response left out an instance whose first
certificate was still being issued, the default would depend on which reply came first. Such a call gets
`Unavailable`. An instance that had failed, expired or been revoked was left out at first. [That was a guess](agent-refusals.md), and now only later instances are.
