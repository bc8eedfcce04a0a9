# Each restart replaced a certificate that the cluster had lengthened

Found by an independent tester of [the minimum lifetime](short-lifetime-not-yet-valid.md), with the script `fix5-restart-replaces-short-certificate`. That fix caused it.

## Symptom

With `lifetime = "120s"` and the default skew, every restart of the agent issued a new certificate and ran the reload command, although the stored one was fresh.

## Cause

A stored certificate that is longer than the configured lifetime is renewed at once. From state version 5 the cluster gives at least five times `max_clock_skew`, so each one was.

## Fix

The receipt has the request. A longer certificate is kept if that asked for no more than the configured lifetime. It costs one parse of the entry at the start, only for such a certificate.

## Test

`renewal.CertificateThatTheClusterHasLengthenedDoesNotExceedTheLifetime`
