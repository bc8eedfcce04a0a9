# A revoked host joined again with the second of its three tokens

Found by an independent tester of the operator's tools.

## Symptom

`host revoke` neither revoked nor barred that token, and nothing reported it.

## Cause

The host record kept only the first and the latest token.

## Fix

Under state version 3 a token records its creation index, and a name that of its revocation. No earlier token admits the name, presented or not.
An enrolment also keeps every usable token that it has presented, and `host revoke` revokes them all.

## Cost and limits

- The token for a rejoin must be created after the revocation.
- A tombstone lasts while any earlier token is usable, and its daily check scans the tokens.
- A repeated join with a 34th usable token is refused. The host stays enrolled.
- Versions 1 and 2 record neither index.

## Tests

`state.NoTokenFromBeforeARevocationAdmitsTheName`, `state.RevokedHostLosesItsTokens`, `state.TokensOfAnEnrolmentAreBounded`
