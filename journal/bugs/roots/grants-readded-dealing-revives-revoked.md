# Adding a retired RSA dealing again revived its revoked certificates

Found by an independent tester of grants, with the script `grants-readded-dealing-revives-revoked`.

## Symptom

After `host revoke` and `root replace`, the admins ran `rsa add` and `rsa certify` on the old directory. The revoked host's certificate verified again.

## Cause

`AddRSARoot` compared the modulus only with the keys that were not retired, and the replacement had emptied the CRL.

## Fix

From state version 5, each added modulus leaves a fingerprint in the pages of retired keys, and the raise adds those of the present keys. Recording it at the addition covers every way in which a key retires.
It costs 8 bytes for each dealing.

The state cannot know a key that was retired before the raise, and an independent tester added one again on real processes. So the plan records the state version, and after the raise `rsa add` refuses
every dealing of an earlier plan. That costs a new dealing for one that was prepared before the raise and not yet added, and the offline machine needs the new program.

A recovery can lose the addition too. The guess that the members' key rotations after it outdate the dealing was wrong: right after `recover --accept-loss --replace-root`, `rsa add` succeeded.
So the plan also records the generation, and `rsa add` refuses one from before a recovery.

## Test

`state.RetiredDealingCannotBeAddedAgain`, `rsa.DealingRetiredBeforeTheRaiseCannotBeAddedAgain` and `rsa.RSARootOutlastsAnAdminRecovery`
