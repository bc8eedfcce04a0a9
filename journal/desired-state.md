# One record of desired state, and one schedule for leases

**Problem.** Eleven scripts showed endpoints that lapsed, stayed or never returned. The [reconciler](host-reconciler.md) read the log correctly, but
forgot what its process wanted. An `Identity` decided by a second copy of its endpoint. A call with an unknown outcome erased the intent before it. Certificates,
Consul's registry and the Kubernetes controller each extended leases in their own way, and nobody extended that of a call.

**Decision.** A record's desired state changes only by a method of the reconciler, or by a call that commits. The reconciler keeps the lease.

## A call with an unknown outcome

| Option | Why it lost |
|---|---|
| Leave the instance alone, as before | It never ended, so it cancelled earlier changes and repairs. |
| Make its effect the desired state | The effect could commit after the request's expiry, which `OutcomeUnknownError` excludes, or be refused for good. |
| Tolerate the old state and the effect, and repair anything else | The call can commit between the listing and the repair, which then undoes it. Sequence numbers belong to the process, so the repair cannot be dated by the listing. |
| Wait for the request's expiry, then read the listing | A dead address stays for minutes. |
| **Submit the same signed request until it has an outcome** | |

All but the first were rejected on paper. The cluster forgets a request at its expiry, so a rejection is followed by a listing, which shows whether the
effect is there. A refusal whose cause can end is not final: a request for the desired state then supersedes the call.

## Leases

A listing does not say when a lease ends, and adding that would change a proven record on every renewal. Remembering the last extension, as Consul's
registry did, lets repeated restarts postpone it. So the reconciler took over the controller's schedule: each name has a fixed slot in every third of the
lifetime, by the wall clock. A slot is skipped if the process has extended the lease in the last sixth. A raise of the lifetime extends every lease.

A lease outlasts each certificate that was issued under it, so an `Identity` needs no slot while its certificate is of its present registration. If that
registration has ended, the host cannot tell a release from a command's replacement. It renews in both cases. Only while that fails does it use `Register` and the slots.

## What the random test found

`TestRandomCallsAndFaultsLeaveWhatWasAskedFor` mixes calls, owners, withheld requests, lost receipts, refusals, marks, recoveries and restarts. I ran 4,000
seeds, and CI runs 500. It found four mistakes of my first version:

- I took every rejection as final. A withheld copy committed after the cause of the refusal had ended.
- I expected a committed `Release` to leave no registration. A renewal had followed it, so the released address was restored.
- The wait for a head above the last listing used the size that the next listing needed, which no head might exceed.
- Records without an owner outlasted their leases, because the receipt of a `Deregister` does not show whether a registration exists.

## Limits

If the lifetime is raised while a process restarts, a lease of the shorter one can lapse before its slot. The process restores the endpoint in about a second.
