# `crl --allow-stale` timed out on a slow link

Found by an independent tester of the agent's reloads.

## Symptom

A download of 2 s exceeded the 8 s of the command, with seven healthy replicas.

## Cause

Another replica was asked every 300 ms, so seven copies shared the link.

## Fix

The hedge interval of 300 ms and its deferral were undone.

## Cost

[The original bug](../connectors/connectors-stale-crl-times-out.md) was open again until its later fix.

## Tests

`client.StaleRevocationListIsNotHedgedEarlyWhileAReplyArrives`.
