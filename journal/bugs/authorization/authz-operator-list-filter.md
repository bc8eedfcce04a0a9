# `operator list --service` omitted the scope `*` for an alias or `_relay`

Found by an independent tester of authorization.

## Symptom

It listed nobody, although such an operator could grant both.

## Cause

The filter applied the rule of grants, that no pattern implies those, to scopes too.

## Fix

Scopes are matched with the state machine's function alone.

## Cost

None.

## Tests

`operations.ListFilterIsCompleteOrRefused`
