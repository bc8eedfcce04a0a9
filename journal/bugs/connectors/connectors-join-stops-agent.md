# A new host key stopped an agent that had refused a configuration

Found by an independent tester of the connectors.

## Symptom

The agent exited with 2 after `host join`, so DNS and every renewal of the host stopped.

## Cause

To adopt the key, the process stopped and read its configuration as at its start, where an error is fatal.

## Fix

The agent starts again with the last configuration that it accepted, and then reloads as after SIGHUP. A relay keeps its first configuration.

## Cost

A change outside `[[service]]` needed a restart, even together with a new key, until [a later fix](../agent/reload-new-key-registers-former-address.md).

## Tests

`workloads.AgentAdoptsANewKeyDespiteAnInvalidConfiguration`.
