# `root add --crl` exited with 4 for an unknown key

Found by an independent tester.

## Symptom

It reported stale name data instead of a rejection.

## Cause

It reads the current CRL through a resolver, which reports a refused key only as not fresh.

## Fix

It checks the key first.

## Cost and limits

One more read.

## Tests

`test.ConcurrentRootAddKeepsTheNewestCRLOfEachRoot`
