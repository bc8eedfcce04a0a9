# /readyz was 200 on a replica that no peer heard

An independent tester of the self-hosting loop found it. Every connection that r5 dialed was dropped. `septet status` showed it as `unconfirmed`,
but its own `/readyz` was 200, and it admitted requests that it could not forward.

## Cause

A replica judged itself only by the peers that it hears. Only observers derived `unconfirmed`.

## Fix

Announcements already list the members that the sender does not hear. A replica that hears a quorum, of which too few hear it, reports
`unconfirmed` and refuses requests, naming the peers that it does not reach. Readiness and the gauges follow from that. Two liars cannot cause it
while the five others hear each other.

## Cost

After a start or a reconnection, a replica may admit requests up to two announcements (200 ms) later.

## Test

`sim.TestReplicaThatNoPeerHearsIsNotReady`.
