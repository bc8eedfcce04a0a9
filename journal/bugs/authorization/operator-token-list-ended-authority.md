# `token list` showed tokens of removed operators and admins

Found by an independent tester of the operator's tools.

## Symptom

They were listed with uses left, and `host join` refused them.

## Cause

The list did not check the token's author.

## Fix

It omits a token whose author's key is retired, which is final, and marks one outside its author's present scope. That one can become usable again, so it must stay revocable.

## Cost

Two more small reads for each list.

## Tests

`state.TokenListFollowsTheAuthorityOfItsAuthors`
