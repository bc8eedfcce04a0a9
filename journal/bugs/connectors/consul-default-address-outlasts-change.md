# A registration without `Address` kept the host's former address

**Found by** an independent tester of the connectors, with `consul7-default-address-outlasts-change`.

**Symptom.** After a restart with another IP address, DNS and `health/service?passing` gave the former one.

**Cause.** The default was computed in the call, and stored like an explicit address.

**Fix.** The registry finds the host's address at its start and every 5 s, while a service names none. Once the host [has lost the former one](consul-route-change-drops-service.md), the service gets a new instance, and the old one is removed.
Changing the endpoint in place would have left the former address passing whenever the grant lacks the new one.

**Cost.** One route lookup every 5 s. The instance ID changes with the address.

**Test.** `TestRandomCallsAndFaultsLeaveWhatWasConfirmed` changes the address, with and without a restart.
