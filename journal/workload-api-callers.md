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

## The rules as built

Both X.509 calls stream every change. **A caller's default SVID is always that of its first instance.** While that instance has no valid certificate the caller
gets no SVID, since the next one would be another identity. That includes an instance that a reload has just put first, and one that the cluster rejects: remove
or move it, and reload. A later instance without a valid certificate is left out.

A response has the whole CRL or is refused, and from 3.7 MiB the instance is unready. With `omit_crl = true` in `[service.workload]` of all its instances, a caller
gets no CRL and neither error. Set it for go-spiffe, which ignores the CRL, and for a caller that reads `crl.pem`.

The keys are only in the agent's memory, so a restart issues new certificates. Add `[service.files]` to
serve the stored one after a restart, also without a quorum. The call then waits until a quorum has confirmed the CRL,
or for 5 seconds after the start without one.

Each user may hold 256 connections of 32 streams. All callers without an instance share one such budget.
