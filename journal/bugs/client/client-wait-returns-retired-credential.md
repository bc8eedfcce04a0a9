# WaitForCredential returned a stored credential of a retired root

**Found by** an independent tester of the client.

**How it showed.** A program that started after `septet root retire` failed its first handshake with `tls: bad certificate`.

**Cause.** Only the renewal checked the root's status.

**Fix.** `WaitForCredential` treats a retired root like a revocation.

**Options that lost.** Omitting such an SVID from the Workload API too. That response delivers the bundle without the retired root,
so a running workload would trust that root until the renewal, and its default SVID would depend on the order of renewals.

**Cost.** The call waits for the renewal.

**Test.** `TestWaitForCredentialSkipsACredentialOfARetiredRoot` in `client`.
