# Status said NO QUORUM while writes used the configured addresses

Found by an independent tester of the core. All seven members restarted on new addresses before `member set-address`. Certificates were issued through
the addresses in `replicas`, but status, which dialled only the logged ones, reached nobody.

`connectToMember` now returns whichever connection the member authenticates on: at its logged address, at a configured one, or at one that is already
open. `findMember` prefers such a connection, so the later calls of a recovery use it too. See also [the related bug](../membership/loop-status-after-replacement.md).

If a member is down and `replicas` has addresses that are not logged, its error takes 250 ms longer.

Test: `TestStatusReachesMembersAtAddressesThatAreOnlyConfigured`.
