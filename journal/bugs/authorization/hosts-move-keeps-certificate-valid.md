# A move left a certificate of the old holder valid

Found by an independent tester of hosts, with the script `hosts-move-keeps-certificate-valid`.

## Symptom

One reload removed `db/primary` from an agent, and another added it again. The host was then cut off, and a second host took the instance. `cert verify` accepted the certificates of both.

## Cause

The agent reused the certificate of the released lease, and `evictHolder` revoked only those above `ReleaseIndex`.

## Fix

From state version 5 a move revokes every unexpired certificate of the instance. The state does not record which host released one, except in that host's pages, which a move would have to
scan. So the released certificates of still earlier holders are revoked too. They name an instance that their host does not hold, and already count toward its allowance, so the CRL's bound stays.

The host has a fix of its own, which also protects state version 4: it does not reuse the certificate of a lease that it has lost.

## Test

`state.MoveRevokesTheCertificatesOfAReleasedLease`
