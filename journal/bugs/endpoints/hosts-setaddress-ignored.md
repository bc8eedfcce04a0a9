# `SetAddress("")` was ignored after `Register`

**Found by** an independent tester of hosts (`hosts-setaddress-ignored`).

**How it showed.** A program that joined with `Register` and drained with `SetAddress("")` stayed in DNS the second time.

**Cause.** The `Identity` had its own copy of the endpoint, which calls did not change. `CheckEndpoint` and `RestoreEndpoint` used that copy too.

**Fix.** The copy is deleted, and all three read the reconciler's record.

**Cost.** None.

**Test.** `TestIdentityWithdrawsTheEndpointOfACall` in `client`, and `TestWithdrawalAppliesToTheEndpointOfACall` in `internal/host/reconcile`.
