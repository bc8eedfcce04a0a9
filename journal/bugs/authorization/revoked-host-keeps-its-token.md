# A revoked host joined under another name with its token

Found by an independent tester of the known bugs (K15).

## Symptom

After `host revoke h1`, `host join --name h2` with the token of h1 succeeded, and h2 got a certificate for the instance of h1. The command only warned.

## Cause

A revocation barred the token for one name. But the holder of a token chooses the name.

## Fix

Under state version 3, `host revoke` sends `RevokeHostAndTokens`, which revokes the host's usable tokens in the same entry. `--keep-token` sends `RevokeHost`.

| Option | Why not |
|---|---|
| Leave the warning | This was the first decision, because a fleet shares one token. But the default was then wrong in the one case that is urgent. |
| The command sends a `RevokeToken` too | It would work under every state version, but a request file holds one request. |
| `RevokeHost` itself revokes them | Go programs that retire hosts would end their fleet's token without having changed. |

## Cost

A script that retires hosts with the command must add `--keep-token`, or new hosts need a new token. A host that has presented more than two tokens loses only the first and the last that are usable.

## Tests

`state.RevokedHostLosesItsTokens`, `audit.CompromisedHostRunbook`
