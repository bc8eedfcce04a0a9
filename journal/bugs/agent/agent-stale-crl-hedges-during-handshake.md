# `crl --allow-stale` timed out on a slow link with a long round-trip time

Found by an independent tester of the agent.

## Symptom

At 96 kbit/s and 600 ms, the command failed with seven healthy replicas.

## Cause

No data deferred the hedge of 300 ms during the first handshake, so several copies shared the link.

## Fix

The hedge interval of 300 ms and its deferral were undone.

## Cost

[The original bug](../connectors/connectors-stale-crl-times-out.md) was open again until its later fix.
