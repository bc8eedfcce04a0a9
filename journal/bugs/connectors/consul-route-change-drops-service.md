# A change of one route took a live Consul service out of DNS

**Found by** an independent tester of fixes, with `fix7-consul-route-change-drops-service`. [An unreleased fix](consul-default-address-outlasts-change.md) caused it.

**Symptom.** A host had two addresses, and the route to the first member changed to the one outside its grant. Every registration without `Address` left DNS, with passing checks.
The removal or move of that member can change that route on many hosts at once.

**Cause.** The registry took another source address as proof that the former one was gone.

**Fix.** A service has the address that its registration has confirmed while the host has that, and otherwise the source of the route. The file keeps the first address.
Keeping the latest address while the host has it would have left a service on the second interface after a short loss of the first.
The check binds and connects a UDP socket, since the systemd unit forbids netlink.

**Cost.** A former address that stays configured on a disconnected interface is kept, like an explicit one. So `consul7-default-address-outlasts-change` now has to delete the former address,
and then still shows its bug with 717bba9d.

**Tests.** `TestDefaultAddressChangesOnlyWhileTheHostLacksIt`, `TestOnlyAnAddressOfTheHostIsLocal`.
