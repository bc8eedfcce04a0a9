# An instance moves once its holder is down

**Problem.** `db-0` of a dead host was refused on its replacement until the lease ended, for up to six hours. The message gave a log age, and did not
mention that an operator can release the instance. Stateful sets and failovers reuse instance IDs, so they needed a person.

**Decision.** Another host with the grant may take the instance once the holder has no live [incarnation](incarnations.md) and was marked down. The move revokes the lease's certificates.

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
