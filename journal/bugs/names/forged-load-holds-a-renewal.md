# Lying relays and a forged load hold a renewal

Open. It costs availability only, and needs all relays of a host to withhold its results.

**A forged load.** A replica counts every session towards a heavy load, anonymous ones too. With 440 a second at five replicas, a renewal behind 16 lying relays took 503 s in the simulator,
against at most 5.5 s without them. The bound is 16 minutes, and the certificate's expiry does not shorten it, so one of a minute expired.
Counting only enrolled keys would not help, since a relay has one.

**Few answers.** One answer to a load probe cancels the fallback for blocked datagrams, but a light load needs f+1. A host whose datagrams reach only one or two replicas therefore
waits as under a heavy load, unless a final deadline is near.

**Tests.** The two in `internal/testing/sim/knownbug_test.go`.

## Open

- Fall back near a certificate's expiry whatever the load. Expiries are spread over a fifth of the lifetime, which may spread the dials enough. Not measured.
- Require answers of f+1 replicas. A probe asks only one during a backlog, so the host must remember who has answered.
