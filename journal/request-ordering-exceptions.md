# Which requests carry no sequence check

## Problem

A lying replica can hold a signed request and submit it later, so each object remembers its last
sequence number. Applying that rule to every operation fails in several cases, found on paper.

## Cases

- **Revocations of instances and certificates.** A compromised host sends requests with ever higher
  numbers, and the operator's revocation is always superseded. So revocations ignore the number. They
  are idempotent instead: revoking a certificate again does not remove a newer endpoint.
- **Key rotations.** A rotation retires the key that signed it, which orders it against every other
  request by that key. No key is registered twice, so an old rotation can never apply again.
- **Ceremony steps.** A member can have two in flight, and the later must not block the earlier. The
  ceremony accepts each step once, which is also its quota. A refused step still costs its check, so
  a lying leader can slow batches with invalid dealings while a ceremony is pending.
- **Transport keys need not be unique.** They have no proof of possession, so a liar could log an
  honest member's new key first and block that member's renewal. The certificate binds the name.
- **Join tokens are outside the key registry.** They have no proof of possession either, so an
  operator could otherwise use up the key of a future member.

Tombstones of instances last an hour of age, the longest validity of a host's request. Those of groups,
operators and hosts are permanent: they are few, and a deleted group's last grant is what says who may
revoke its hosts.
