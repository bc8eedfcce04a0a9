# /metrics answered 500 while a member was replaced under its name

An independent tester of the self-hosting loop found it. While a new r3 was pending, all other members failed every scrape with a duplicate series of `peer_up`.

## Cause

The peer table holds both replicas, and several of its users took the name for a key.

## Fix

Status marks a peer as `pending`; names are unique among the members, and among the pending replicas. The metrics keep one series per name, the
member's. The same mistake was in four more places:

- The list of unheard members included pending replicas. With [one-way cuts](loop-one-way-link-margin.md) counted, that would have disconnected the old r3.
- Doctor and the status page could take the report on one replica for the other.
- Status hid the backfill of the new r3.
- Members dialed the new r3 at the old one's address first.

A label with the member ID lost, since it would change every existing series.

## Cost

The successor has no `peer_up` series until it activates.

## Tests

`replica.TestMetricsAreGatheredWhileAMemberIsReplacedUnderItsName` and `sim.TestPendingNamesakeDoesNotAffectTheHealthOfAMember`.
