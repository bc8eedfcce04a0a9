# Random whole-cluster simulation

Directed scenarios find what their author thought of. A seed now draws the faults.

## Design

- Each seed enables about half of the fault kinds, so that the ones which halt the cluster do not hide the rest.
- A fork needs several faults to coincide. The checker therefore also inspects what each honest replica
  signs, which fails on the first wrong step.
- Snapshots need a long log, which is slow to make. A fault makes all sources refuse entries instead.

## Cost

A run is mostly curve arithmetic; `ed25519.Verify` was 31% of the directed scenarios.

| Option | CPU per seed |
|---|---|
| Plain build | 2.3 s (24 seeds, loaded machine) |
| `crypto/ed25519` memoized through `-overlay`, for sweeps only | 1.5 s; the log of the one seed compared was identical |
| A cache switch in the product's verification path | not built: no test is worth that switch in a CA |
| Fake signatures | not built: forgeries would go untested |

One behaviour, the flood, had made nonce generation 34% of eight runs. It now asks for fewer.

## Results

About 1,900 seeds on the development machine found nothing, although most seeded bugs fail within 12;
804 later ones had two timeouts, both with 10 s periods.
A sweep of 100,000 seeds from 1,000,000 on other machines, at commit 238c71c, had 163 failures:

| Seeds | Cause | Where | Fix |
|---|---|---|---|
| 118 | All replicas crashed between two readings of their logs, and a client then showed a newer head | checker | read the logs at every crash |
| most of 33 | With 10 s retention, a retried request's entry was pruned, and every replica answered "unavailable" until the request expired | system | answer "expired", so the client signs again |
| at least 1 of the 33 | Two signers reconnected during each session. That cleared their penalties, so they were always chosen; one signature took 21 sessions and 12 s | system | a reconnection clears a penalty once a minute at most |
| 1 of the 33 | The fifth replica knew a committed head whose entries it lacked. The other four held them, but had missed the quorum and announced a smaller size, so it asked nobody: a halt | system | pass on a head before executing it |
| 5 | A twin had acknowledged other shares, and the replica stopped at every start | system | run without shares until the next resharing |
| 3 | The last phase waited for a member that had just retired | checker | follow the membership |
| 3 | A head that was forged twice overflowed its size | liar | |
| 1 | After a wipe and a rotation, the new key attested less than the old one had cosigned. It counts only from its boundary on, so this is safe | checker | compare from that boundary |

All 163 pass on that commit with the fixes applied. That is weak evidence, since a fix also changes the
history; the directed tests, which fail without their fix, are the stronger.

For the reconnecting signers the first guess was exhausted hedge credit. Removing that limit changed
nothing in the run; a trace of the chosen signer sets showed the cause.

A directed scenario had found one more halt. Three replicas had executed an epoch boundary and four had
only prepared it. After a power loss the three did not start consensus, since their state was in the next
epoch, and the four could not decide it. Fifteen random histories do not find this bug when it is seeded.

After the speed work, no seed failed in these sweeps: 4,000 from 2,000,000 at ec3a472, 2,200 from 5,000,000
at c548474, and 3,000 from 3,000,000 at c060bf0.

Seeds mean other histories after any protocol change, so the system's failures are kept as directed tests.

## A bare quorum under faults

The histories stopped two members only after the last fault, so no crash ever hit a bare quorum, and a
[halt of that kind](snapshot-below-the-log.md) was found by reading. A fault now stops two members until the
convergence phase. With that halt fixed, a variant that forced the fault in every history passed 1,427 seeds.

Seed 4000176 failed in the simulator's own client, which added up refusals of different codes: two liars and one
honest `expired` ended a valid request. It now needs f+1 of one code, as the production client does.

Later sweeps with the new fault had no failure: 1,219 seeds from 4,200,000 at 74d6526, and 3,118 from 4,400,000 at 68a682a.

## 100,000 seeds at 5b7520b

Ten of about 100,000 seeds from 7,007,000 on failed.

| Seeds | Cause | Wrong part |
|---|---|---|
| 7666011, 7479096, 7342035, 7604080, 7089036, 7160016 | A new member holds the log at its last ceremony step, then installs a later snapshot. The membership activates before it has backfilled the gap. Other members held those entries in all six. | the product |
| 7989045 | The margin ignores a pending membership. A member is destroyed at margin 1, and 139 ms later a membership activates with four voters. | the product |
| 7324083 | The delay fault delivers an announcement of a wiped process after those of its successor, so one member's own margin is too high. `septet status` is right. | the simulated network |
| 7839029 | A failed fsync stops a replica after the first boot's only restart, and the first key generation needs all seven. | the history |
| 7090096 | A short pause inside a long one ends the pause for the checker, but not for the replica's timer. | the checker |

13a370f and 3851dcc made nine of them pass, mostly by exempting those situations from the checks. They are reverted, because the checks
became less strict. The first row was fixed by [a new member that replays instead of skipping](bugs/membership/new-member-skips-bundles.md), and the second by
[the lower margin of the two memberships](bugs/commands/margin-ignores-pending-membership.md). After that, 480 seeds from 8,100,000 and 8,200,000 had no failure.

The last three rows were [fixed later](bugs/testing/simulator-wrong-seeds.md), and 7324083 turned out to be the product's fault.
Two of the 54 seeded bugs also [passed their named test](bugs/testing/seeded-bugs-survive.md).

## Settings, checks and events

| Setting | Effect |
|---|---|
| `Machine.Site`, `Network.SiteDelay`, `Network.CutLink` | a delay between sites, and links that are cut in one direction or both |
| `Machine.BytesPerSecond` | one queue for all that a machine sends |
| `Cluster.CoreCount` | handshakes, messages, signatures, execution and name syncs take time on the event loop or a worker; not for parallel tests |

These checks run throughout every simulation:

- Every replica's log, and every head that a client accepts, is a prefix of one log.
- A lookup includes everything committed 5 s earlier, and lists exactly the registered endpoints.
- Every transport certificate in use is in the log.
- In a random history, a host that restarts and loses its connections takes no outdated CRL for current, and ends with valid certificates.
- An honest replica signs one digest per phase, view and slot, cosigns only what is durable, attests
  at least what it has cosigned, and signs nothing with a key whose votes it has lost.
- A replica stops only after an injected disk fault, never for something that has committed.
- A new member can read the retained log when its membership activates.
- No entry is by a retired signing key, a revoked host or a revoked token. An honest replica drops a
  retired key's transport certificates within 11 s.
- Log age exceeds real time by at most twice the clock skew bound, plus one batch's maximum for each step of the clocks.

### Random histories

Each seed selects some of these events, and schedules them:

| Kind | Events |
|---|---|
| Any replica | loss, reordering, late duplicates, loss of one protocol step, one-way and two-way partitions, pauses, power loss at a write or right after a signature, torn and lost writes, full disks, failed syncs, cold restarts, slow backfill |
| At most two members | lies, twins, lasting stops, wrong clocks, and wiped, rolled-back or bit-flipped data directories |
| Operations | key rotation, resharing, member replacement, clock steps, request bursts, revocations, hostile clients |

A quarter of the seeds have faults during the first boot. For every sixteenth, leases, retention,
rotation and resharing have periods of 10 s. Every third has fewer faults and an operator, who restarts and
replaces members, discards their data, restores old keys, rotates and reshares as fast as `safe-to-stop` allows.
Throughout, the CRL that a lookup announces must be the latest. After the faults:

1. As many members stop as status allows. Issuance, fresh lookups and the retained log must remain.
2. Five healthy replicas must finish every request while the other two are stopped or go on lying.
3. All return and must converge.

```sh
internal/testing/sim/sweep/build.sh /tmp/sweep        # memoizes signature checks: a third less CPU
/tmp/sweep -first 1000000 -count 10000        # prints each failure; about 2 CPU seconds per seed
/tmp/sweep -first 1000123 -count 1 -log       # the faults and the replicas' logs
```

Any change to the protocol changes a seed's history, so turn each failure into a test of its own.

### Recovery histories

With `-relays 3`, hosts use that many relays, any of which may crash, be cut off or lie, and stay so in the liveness phase.

With `-recovery`, the sweep destroys three to seven data directories under load, faults and lies, twice for every fourth seed. The survivors
or a mirror lack the last certificates, key rotations, resharings and changes of members or roots. At most two members lie or are abandoned.
An operator follows the [runbook](../docs/runbooks/recovery.md) with the planner of `septet recover`, and abandons some recoveries or withholds their links.
The dropped requests, heads, links and plans are then sent again, and the abandoned members return.

- Each generation has one log. It starts with a plan that the admins have signed, which undoes no committed control record.
- A member that has signed a plan votes no more while that plan can complete.
- The signed range covers every lost committed entry. The CRL lists every lost certificate, and no kept one.
- No dropped request commits, and no dropped index becomes a serial number or CRL number.
- The log replays from the genesis, a new ceremony completes, and lookups move to the recovered branch.
