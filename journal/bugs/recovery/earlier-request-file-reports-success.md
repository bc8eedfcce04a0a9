# The request file of an earlier recovery reported a success

**Found by** an independent tester of recovery, by reading.

**Symptom.** In a second outage, `septet request submit` with the file of the first exited with 0 and printed that the log had resumed. It did the same if a concurrent recovery, possibly with a loss, had replaced its link.

**Cause.** A submission succeeded if its link was in the chain, and any head of that generation or a later one existed.

**Fix.** It is rejected if the chain's last recovery is another, or if too many members for a quorum have lost their data since it was planned. Two liars alone are too few for that.

**Also.** Liars that claim to vote make `septet recover` find nothing to recover, so that refusal now names `--abandon`. A repeated `member add`, whose first attempt a recovery has continued, says that the member exists, not that its key is retired.

**Tests.** `planner.SubmissionOfAnEarlierRecoveryReportsNoSuccess`, `state.RepeatedAdditionNamesTheExistingMember`
