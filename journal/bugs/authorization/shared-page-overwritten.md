# A full page of released certificates overwrote another

Found by a reader of the state machine, before state version 4 was released.

## Symptom

`RevokeHost` was accepted, and the CRL lacked four valid certificates that the host had released.

## Cause

A full [shared page](../../churn-state.md) moved to the key of its first certificate, which assumed that a host releases each certificate once. It can do so twice:

1. An instance has more than 16 certificates, so some are in its own pages. Its host is revoked, which sets `LeaseEnd` to 0 and leaves those pages.
2. The admins lower `certificate_lifetime`.
3. Another host leases and releases the instance, and with it the paged certificates. The tombstone, which has `ReleaseIndex`, now expires before them.
4. That host leases and releases the instance again.

If both full pages start with the same certificate, the second replaces the first. In state version 3 the two pages would be equal. A shared page also holds the certificates of other instances.

## Fix

A page takes the first unused number from the index of its first certificate on. That costs one read for each full page.

| Option | Why it lost |
|---|---|
| Skip revoked certificates in a release | It needs a read for each certificate, and a replacement of the root deletes the revocation records. |
| Keep the tombstone as long as its pages | The keys would still be unique only by an argument about every way in which a lease ends. |

## Test

`state.SecondReleaseOfACertificateOverwritesNoSharedPage`
