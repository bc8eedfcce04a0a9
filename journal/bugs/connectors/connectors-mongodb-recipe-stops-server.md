# The MongoDB recipe stopped mongod during an outage

Found by an independent tester of the connectors.

## Symptom

After the certificate had expired, a reload restarted `mongod`, which exited at its start and was still down after the renewal.

## Cause

The restart of [an earlier fix](../roots/roots-mongodb-never-reloads-after-absence.md) did not check that the certificate in the files is better than the server's.

## Fix

`rotate.py` restarts the server only if that certificate is valid, and has a tenth of its lifetime left for the restart.

## Cost

The recipe needs the `openssl` command.

## Tests

`workloads.MongoRecipeRestartsOnlyAServerThatLacksTheRoot` also tries an expired, an expiring and a future certificate.
