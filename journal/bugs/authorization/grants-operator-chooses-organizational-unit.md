# A long service name chose the certificate's OU

Found by an independent tester of grants, with the script `grants-operator-chooses-organizational-unit`.

## Symptom

An operator with the scope `shop-*.*` was refused `--organizational-unit database-admins`. Its host then requested `<63 characters>.database-admins`, and got that OU.

## Cause

A DNS name of over 64 characters cannot be a common name, and the profile put the service, or its namespace, in OU instead. A long alias with `alias_subject` did the same for a short service.

## Fix

From state version 5 the service goes in `dnQualifier`. A certificate is a function of its entry, so the terms of such an entry have a marker, and all other entries keep their bytes.

| Option | Why it lost |
|---|---|
| `serialNumber` | It holds 64 characters, and a service up to 127. |
| `DC` | MongoDB authorizes by it. |
| An OU with a prefix | A server that matches OUs by a substring or a pattern would still be misled. |
| Refuse long names | They are documented, and Kubernetes produces them. |

**Cost.** A server that authorizes such a service by its subject needs the new one. State version 4 keeps the bug, since its entries must replay.

The other fields of a grant were checked for the same fault. An operator sets networks, quotas and issuers without a bound, as the manual says. Suffixes and certified networks need the admins.

## Test

`state.SubjectHasOnlyTheGrantedOrganizationalUnit`
