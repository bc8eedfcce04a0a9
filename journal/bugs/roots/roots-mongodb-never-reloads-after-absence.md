# The MongoDB recipe never reloaded after its host had missed a pending root

Found by an independent tester of root rotation and the connectors.

## Symptom

The agent delivered a certificate of the new root, and `mongod` served its expired one until someone restarted it.

## Cause

`rotate.py` authenticates with the new certificate, and `mongod` has only the roots of its last reload. No certificate that it trusts can still be had.

## Fix

If `rotate.py` cannot connect and the server's certificate does not verify either, it restarts the server, which no client can use by then.
A restart after any failure would also hit a server that is starting or slow. Matching the error was tried first, but a refused certificate shows only as "connection closed".

## Cost

One restart, in a case that was a lasting outage.

## Tests

`workloads.MongoRecipeRestartsOnlyAServerThatLacksTheRoot`, with a real `mongod` and a recorder in place of `systemctl`. The script had no systemd, so it was not run again.
