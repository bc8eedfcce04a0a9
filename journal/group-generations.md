# Hosts and tokens end with their group and their author

## Problem

Hosts and tokens named their group. An operator of `wiki-*` created a group `payments`, enrolled a host, kept a
ten-year token and deleted the group. When the admins later created `payments`, both received its grant.

## Options

| Option | Outcome |
|---|---|
| Never reuse a name | Any operator can use up any name for good, and `septet apply` cannot bring a group back. |
| Revoke the hosts in DeleteGroup | One request would revoke up to 160,000 certificates, and needs an index of hosts by group. |
| Revive hosts if the new grant is within the old one | It undoes an accidental deletion, but also revives hosts that were deleted on purpose. |
| Limit each host to the scope of its token's author | The admins could no longer widen the grant of hosts that an operator had enrolled. |
| **A generation in the group, its tokens and its hosts** | 8 bytes in each record, and one comparison. |

The cost is that an accidental deletion needs a new token and `host join` on each host. Hosts keep their keys and leases.

## The rest of the kind

- The generation was first a counter. A CreateToken that awaited signatures then passed into the next generation.
  It is now the log index of the creation, which the request's sequence number must cover.
- The operator need not delete the group: `group set` both creates and replaces, so the admins would widen it
  without knowing of it. A group records the operator that set it, and widening beyond that scope is refused until
  it is deleted or adopted.
- A token outlived its author. Enrolment now checks the author's present scope. Removing an admin also ends the
  tokens that this admin signed first, since that person may still hold their secrets.
- RevokeHost checked the group's present grant, while the host held leases from a wider one. Execution now checks each
  lease. The entry replica's dry run has no index of leases, so this one refusal costs a slot. Keeping former
  patterns in the group would have avoided that, but would block the revocation of unaffected hosts for six hours.
