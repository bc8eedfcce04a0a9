# After a new join, an unusable service made the agent register another service's former address

Found by an independent tester of the operator's tools.

## Symptom

The revoked endpoint returned to DNS, although the files had another address.

## Cause

If a changed service failed the check, the run with the new key used the whole accepted configuration.

## Fix

That run now takes the address, ports, aliases and health check of each accepted instance from the files. It remains unready with the check's error.
Mixing whole services was rejected, since two of them could then share a directory.

## Cost and limits

As after a refused reload, an instance that the files no longer list keeps its accepted settings, and so do all if the files do not load.

## Tests

`workloads.AgentAdoptsANewKeyDespiteAnInvalidConfiguration`
