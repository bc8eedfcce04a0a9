# An instance moves once its holder is down

**Problem.** `db-0` of a dead host was refused on its replacement until the lease ended, for up to six hours. The message gave a log age, and did not
mention that an operator can release the instance. Stateful sets and failovers reuse instance IDs, so they needed a person.

**Decision.** Another host with the grant may take the instance once the holder has no live [incarnation](incarnations.md) and was marked down. The move revokes the instance's certificates.

| Option, on paper | Why it lost |
|---|---|
| Any host with the grant takes it at any time | One compromised or misconfigured host could take every instance of its services. |
| Short leases | 1,300 entries a second for 40,000 hosts at 30 s. |
| Move when the process that registered it is down | A crashed program's host is alive, and its restart would race another host for a revocation. |
| Move without revoking | A holder that is only cut off keeps a valid certificate for the same name, so two primaries authenticate. |
| A returning holder takes it back | The instance would follow every flap of the network, with a revocation each time. |

**Details that the first sketch lacked.**

- A host that uses only commands has no incarnation, so "all are down" would hold at once. It needs a mark, and a command after the mark clears it.
  Otherwise a program that crashed last week would expose every instance that a cron job renews.
- An incarnation without a registration leaves the state at its mark, so the host's record keeps the mark.
- Each move gives the instance four certificates outside the allowance. Two hosts that alternate could fill the CRL, so the new holder pays for the revoked ones, as for a release.

**Cost.** Each batch with a move logs a CRL. While the members abstain, as when the only host of a small fleet dies, nothing is marked and nothing moves.

**Tests.** `TestInstanceMovesOnceEveryProcessOfItsHolderIsDown` and `TestInstanceOfAHostThatHasRunSinceItsMarkDoesNotMove` in `internal/state`.

## The rules as built

Any host with the grant can take an instance whose holder has no live process, if its last one was marked down. The Issue or Register that
does so deletes the holder's registrations, and **revokes the instance's unexpired certificates** (before state version 5, only those of the lease), since the holder may only be cut off.
Those of the lease count toward the new holder's [allowance](../docs/authorization.md#revocation). Its author must have seen the mark, so a request that was refused earlier moves nothing. A holder that returns is refused like any other host.

A host that has never run a process is not down, and neither is one whose command has taken or renewed a lease since the mark.
Its instances move only when their leases end, apart from those that a marked process has registered, also before state version 4. The refusal says so:

```text
instance db/db-0 belongs to host h1 for another 5h58m12s unless that renews it, or until the cluster has marked every process of that
host down: an operator can free it now with `septet instance release db --instance db-0`
```
