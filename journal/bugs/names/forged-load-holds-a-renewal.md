# Lying relays and a forged load held a renewal

It cost availability only, and needed all relays of a host to withhold its results.

**A forged load.** A replica counts every session towards a heavy load, anonymous ones too. With 440 a second at five replicas, a renewal behind 16 lying relays took 503 s in the simulator,
against at most 5.5 s without them. The bound is 16 minutes, and the certificate's expiry does not shorten it, so one of a minute expired.
Counting only enrolled keys would not help, since a relay has one.

**Few answers.** One answer to a load probe cancels the fallback for blocked datagrams, but a light load needs f+1. A host whose datagrams reach only one or two replicas therefore
waits as under a heavy load, unless a final deadline is near.

**Fix.** [Dial grants](../../dial-grants.md) replace the load probe.

**Tests.** `sim.TestShortCertificateIsRenewedInTimeDespiteLyingRelaysAndAFlood`, and two cases of `sim.TestRenewalReachesTheReplicasWhileRelaysServeOtherRequests`.
