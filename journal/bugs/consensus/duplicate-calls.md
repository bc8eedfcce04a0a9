# Repeated calls for one request stopped the event loop, and hid or refused other callers

**Found by** a second reading of `replica/ingress` and `admission.SharedQueue`.

**How it showed,** in unit tests. All calls for one request join one submission, and only the backlog's bytes bounded them.

| Who | What | Effect |
|---|---|---|
| One host | 100,000 calls for one queued request, then it closes the connection | Each cancellation looked at all earlier calls: the event loop stopped for 37 s. A relay that named many hosts had the same effect through the tickets. |
| A relay, or a host behind one | Many calls for one forged request | One signed refusal for each call, although together they took one slot. |
| A relay | Three calls for each of 1,000 malformed requests | Throttled tickets were subtracted from a count of submissions. The load read 0 beside 100 honest requests, which shortens the leader's deadline and the replica's share of the window. |
| A relay with a full share | A victim's request, for an unenrolled key | The charge to the author failed, and that refused the victim's own call too. |

**Fix.** A share may add 8 calls to a submission, and a relay 8 more for the keys in the request. At first those 8 were only for its author, so another host behind the relay could use up the calls of an enrolling host, whose token is the author. Cancelled calls keep counting, so no list grows. Only a submission's first ticket
counts toward the load. A request is refused for lack of room only if none of its callers has any.

**Options that lost,** on paper. A limit for each connection: a host can open thousands. A limit for each submission: an attacker fills it first.
A rate of signed refusals for each relay: one hostile host would use it up for all.

**Left as they are.**
- A lying relay can name the author of any recent entry, and so get one threshold signature of it from each replica without a penalty. That stays within its turns.
- Whoever's ticket leaves the queue first selects the signing lane, so an attacker's copy can move a request to the bulk lane.

**Tests.** `duplicates_test.go` in `internal/replica/ingress`.
