# After an outage a new certificate came with a CRL that expired before its renewal

Found by an independent tester of root rotation and the connectors.

## Symptom

Servers that load their files with each certificate refused about 60 of 490 handshakes with "CRL has expired".

## Cause

The certificate's reply precedes the sync that announces the CRL of the same batch. A write waited only for a CRL that was absent or expired.

## Fix

Under state version 3 a CRL is replaced after a quarter of its life. So one that ends before two thirds of a new certificate's life has a successor, and the write waits for that.
Under earlier versions there may be none, and a wait would delay a fifth of all writes for nothing.

## Cost

Such a write waits for at most 10 s, or half of what remains of the written certificate, and for 2 s if that has expired.

## Tests

`agent.RenewalWaitsForARevocationListThatOutlastsIt`
