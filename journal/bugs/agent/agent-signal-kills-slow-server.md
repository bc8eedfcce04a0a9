# The repeated reload signal terminated a server that initializes slowly

Found by an independent tester of the agent.

## Symptom

A Go server and a bash script that needed 30 s from their pid file to their handler exited on HUP.

## Cause

`SigCgt` and a pid file of 15 s were taken as proof of a handler. The Go runtime and bash catch HUP and exit on it.

## Fix

The agent repeats the signal only for the process that got it after the write, ignored or blocked it, and survived. Its ID and start time identify it.
Exempting the first write was rejected, since a renewal or a CRL during the start has the same effect.

## Cost

A server that has no pid file at the write misses the signal, as in 17dd522.

## Later

[`reload_signal` was removed](../../agent-refusals.md), with this fix and its tests.
