# The repeated reload signal terminated a starting server

Found by an independent tester of the agent's reloads.

## Symptom

A Go server and a bash script that started after a delivery exited on HUP.

## Cause

The signal stayed pending while the server was stopped, and `SigCgt` was taken as proof of a handler. The Go runtime and bash catch HUP and exit on it.

## Fix

The signal is repeated only for a process that started before the write, by the boot clock. If that process has had no signal for the write, its pid file must also be 15 s old.

## Cost

A server that missed the signal during its start is reloaded 15 s later. One that forks after the write is not reloaded: `test/knownbugs/reload-forking-server-misses-signal.py`.
A Go or bash server that started before the write, and needs over 15 s from its pid file to its handler, is still terminated.

## Tests

`agent.ReloadSignalIsRetriedOnlyForAnEarlierProcessThatAcceptsIt`.
