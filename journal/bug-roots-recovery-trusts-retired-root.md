# A recovery makes workloads trust a retired root again (open)

Found by an independent tester of root rotations. One member was down during `root retire`, and all seven then accepted
`recover --accept-loss` to an earlier mirror. The root returned to `bundle.pem`, and OpenSSL accepted its certificates again.

**Cause.** A member notices a dropped retirement only by its erased shares. The ceremony that erases them waits for every member.

| Option | Result |
|---|---|
| Store the log size of the retirement in the key directory, and refuse a recovery to a smaller tree | A prototype passed the script, and was discarded. If that mirror is the only backup, the cluster then needs a new genesis although its keys are intact. Without the refusal, a second `root retire` repairs it. A rotation also retires its root without any command, so an operator may not know that the mirror is too old. |
| More than f members vote to repeat the retirement | Not built. It needs a new operation, a state field and a file in the key directory, and lets members activate and retire roots. The votes follow the batch that closes the loss, whose CRLs make the root usable until they commit. |

`septet audit` reports such a mirror as soon as it has replayed the retirement. That is no fix.

**Test.** `test/knownbugs/roots-recovery-trusts-retired-root.py`, an expected failure.
