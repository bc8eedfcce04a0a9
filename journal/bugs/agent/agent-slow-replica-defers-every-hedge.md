# One slow replica deferred every hedge of `crl --allow-stale`

Found by an independent tester of the agent.

## Symptom

With one slow and five unresponsive replicas, some commands timed out before they asked the healthy one.

## Cause

Data on any attempt deferred each later hedge to 1.5 s.

## Status

The deferral was undone with the hedge interval of 300 ms. The symptom ended with the fix of [the original bug](../connectors/connectors-stale-crl-times-out.md).
