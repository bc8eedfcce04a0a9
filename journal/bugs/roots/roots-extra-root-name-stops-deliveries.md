# An extra root's subject stopped every instance with a truststore.p12

Found by an independent tester of root rotation and the connectors.

## Symptom

After `root add` of a CA whose subject has a character above U+FFFF, each write of such an instance failed, and its certificate expired.

## Cause

The subject was the alias in the store, and PKCS #12 encodes an alias as a BMPString.

## Fix

Such a character becomes `_`, before equal aliases are told apart.

## Cost

None.

## Tests

`credentials.TrustStoreEncodesASubjectOutsideTheBasicPlane`
