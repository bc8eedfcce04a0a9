# `crl --allow-stale` timed out on a slow link

Found by an independent tester of the agent's reloads.

## Symptom

A download of 2 s exceeded the 8 s of the command, with seven healthy replicas.

## Cause

Another replica was asked every 300 ms, so seven copies shared the link.

## Fix

While data arrives, the hedge waits for `revocationHedgeDelay`, which also bounds what a slow liar gains. A longer interval after any answered dial
would not reach the seventh replica if the others are connected and silent.

## Cost

One atomic addition for each read of a socket.

## Tests

`client.StaleRevocationListIsNotHedgedEarlyWhileAReplyArrives`.
