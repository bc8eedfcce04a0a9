# A restart of the agent gave a running command's instance to another claim

**Found by** an independent tester of `septet run` (script `fix5-restart-gives-claim-away`). 717bba9d has it too.

**How it showed.** A second `septet run` kept asking for the instance of a running command. After a restart of the agent
both commands ran, and the name had the second one's address.

**Cause.** The agent stores no claims, and gave an inherited instance to the first caller. The holder retries only every 500 ms.

**Fix.** The holder sends `Septet-Repeat: true`. Any other claim of an inherited instance waits for the end of `reservationTimeout`,
and the agent releases the remaining instances 1 s later. A stopping agent serves no new claim. A stored list of holders was
rejected, since a full disk would lose it. A field in the request was rejected, since agents of 717bba9d refuse unknown fields.

**Cost.** A new command with an inherited instance waits until 5 s after the socket opens.
A holder without the header, such as `septet run` of 717bba9d, gets its certificate up to 5 s later, and still competes with other claims.
The header was not authenticated, and a late holder lost its instance, until the agent [stored its claims](restart-forgets-claims.md) after all.

**Tests.** `agent.TestRepeatedClaimPrecedesOthersAfterARestart`, `runner.TestClaimIsMarkedAsRepeatedFromItsFirstFilesUntilARefusal`.
