# After a join in another datacenter, the agent registered the former address

Found by an independent tester of the agent's reloads.

## Symptom

The revoked endpoint returned to DNS until a restart.

## Cause

With a new key the agent kept its accepted configuration, and its reload refused the changed `datacenter`.

## Fix

With a new key, an agent or a relay starts with the files. It uses the accepted configuration only if they do not load, or the run fails within a minute.

## Cost

While the files are invalid, the agent still registers the accepted addresses, and is unready.

## Tests

`cli.NewHostKeyUsesTheConfigurationFilesUnlessTheyFail`.
