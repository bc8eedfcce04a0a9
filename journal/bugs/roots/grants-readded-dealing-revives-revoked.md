# Adding a retired RSA dealing again revived its revoked certificates

Found by an independent tester of grants, with the script `grants-readded-dealing-revives-revoked`.

## Symptom

After `host revoke` and `root replace`, the admins ran `rsa add` and `rsa certify` on the old directory. The revoked host's certificate verified again.

## Cause

`AddRSARoot` compared the modulus only with the keys that were not retired, and the replacement had emptied the CRL.

## Fix

From state version 5, each added modulus leaves a fingerprint in the pages of retired keys, and the raise adds those of the present keys. Recording it at the addition covers every way in which a key retires.
It costs 8 bytes for each dealing.

The state cannot know a key that was retired before the raise, or whose addition a recovery has lost. Such a dealing is refused only once a member's signing key has rotated, within a week by default.

## Test

`state.RetiredDealingCannotBeAddedAgain`
