# The repeated reload signal terminated a starting server

Found by an independent tester of the agent's reloads.

## Symptom

A Go server and a bash script that started after a delivery exited on HUP.

## Cause

The signal stayed pending while the server was stopped, and `SigCgt` was taken as proof of a handler. The Go runtime and bash catch HUP and exit on it.

## Fix

That of [the slow server](agent-signal-kills-slow-server.md), with its cost. Requiring a start before the write and a pid file of 15 s did not suffice.

## Tests

`agent.ReloadSignalIsRepeatedOnlyForTheProcessThatSurvivedIt`.

**Later.** This mechanism and its tests were removed, when [the agent stopped guessing](../../agent-refusals.md).
