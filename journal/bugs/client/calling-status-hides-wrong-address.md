# Status, doctor and safe-to-stop counted a member whose logged address was dead

**Found by** an independent tester of the fixes to the calling policy.

**Symptom.** `member set-address` had logged five closed ports, and the admin's `replicas` had the earlier addresses. Status said "2 more may fail" and `doctor --strict` passed.
After two members stopped, a host that had only the logged addresses got "no quorum".

**Cause.** Since [status uses the configured addresses](../storage/core-moved-addresses.md), it discarded the error of the logged one. The peers kept their connections, and reported no fault.

**Fix.** After a member has answered, `GetStatus` also requires it to authenticate at its logged address, and otherwise sets `AddressErr`. That is the impairment `wrong_address`:
the member counts for the quorum and not for the margin. Status, doctor and `safe-to-stop` name the address and the error. Returning only the address that answered was not enough,
since an open connection at a DNS name of the member says nothing about the logged address.

**Cost.** `GetStatus` takes 2 s longer while a logged address is silent and its member answers elsewhere. A replica does not dial its own address, so its metrics lack this impairment.

**Tests.** `client.StatusReportsALoggedAddressAtWhichAMemberDoesNotAnswer`, `doctor.MemberWithAWrongAddressCountsForTheQuorumAndNotForTheMargin`.
