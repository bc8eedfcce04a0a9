# A client's own request cancels the repetition of a withdrawal, although no log keeps it

Found by an independent tester of the fixes to repeated withdrawals.

## Symptom

A Go client released three instances, and a recovery lost the releases. The withdrawn address resolved again if the client's later `Register` was lost too, or had failed with `UnavailableError` during the outage. After its later `Deregister`, the host kept the lease.

## Cause

`finishRegistration` removes the redo entry unless the cluster has refused the registration. `recordCommit` replaces a `Release` with a `Deregister`.

## Fix

Open. The note beside the test has a possible fix.

## Tests

`test/knownbugs/restore-own-request-cancels-withdrawal.py`, expected to fail.
