# After a new host key, the agent applied a service that it had refused

Found by an independent tester of the agent.

## Symptom

A reload refused a service with an unknown owner. After a revocation and a new `host join`, the workload kept its revoked certificate.

## Cause

Only a reload checked the services, and an unusable service does not fail a run.

## Fix

A reload and a run with a new key both call `CheckChangedServices`. If it fails, the agent keeps the accepted configuration.

## Cost

Changes outside `[[service]]` are refused together with that service.

## Tests

`workloads.AgentAdoptsANewKeyDespiteAnInvalidConfiguration`.
