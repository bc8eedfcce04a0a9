# A rejection is final

## Problem

A refusal leaves no entry. A replica or relay that keeps the request can [commit it later](bugs/consensus/liar-commits-rejected-request.md), and no
member can tell that from the author's own resubmission. So only the log can end a request before its expiry.

## Decision

After a rejection that a later state could reverse, the client commits `CancelRequest{ID, expiry, instance}` under the same key, and only then reports it.

| The cancellation | Means | The call returns |
|---|---|---|
| commits | The request has no entry, and is superseded from now on. | the original rejection |
| is unauthorized | The request has no entry, and the key is retired, an ended token, unknown, or of another role than an operation of the admins needs. | the original rejection |
| is a conflict | The request has committed, or has expired. | the result of sending the request again |
| fails otherwise | | an unknown outcome, with the rejection's reason |

**An author that cannot log.** Anybody can make keys, so an unknown one must add no entry. A retired key and an ended token never return. An unknown key could be
registered later, so a registration supersedes the requests that the key has signed before, by their sequence numbers. The client signs such a request again, as after any
other change that it has not seen. An ended token can repeat the enrolment of a registered host key, so that key's registration supersedes it too.
The state keeps a registration for an hour, and it covers only requests that expire before then. So it spares an admin's request file with the default validity, but not an operator's, which lasts an hour at most.

**Why one correct refusal suffices.** A replica judges no request by a state older than its author's head. If a correct one finds the request uncommitted and the key
unknown, then any registration follows that head, and supersedes the request.

**Only the author cancels.** The record's key has the request's expiry, 96 bits of the author's key and 88 of the ID. It is a request record, and expires like one.

**A quota of its own,** of 256 and one more in 10 s for each key. On the host's rate, refused calls would use up what its renewals need, and a host at its rate, or of a
deleted group, would get no final answer.

**What is not cancelled.** A request that its caller repeats anyway: renewals and the reconciler's. A late commit is what they ask for, and a fleet with a wrong
grant would otherwise log an entry for each retry of each instance. Nor is a request that was passed in signed. Its submitter may lack the key, and it
is meant to be submitted again, so `septet request submit` says that it stays valid. Overload is a temporary refusal, and causes no cancellation.

## Options that lost

All on paper.
- **Report every such refusal as unknown.** It is true, and every wrong grant would exit with 4.
- **Wait for the expiry.** A request must outlast a backlog of minutes.
- **A quorum promises not to vote for the request.** Promises must be durable, and a correct leader that has made none proposes a batch that cannot be decided.
- **Supersede a request by every change that could admit it.** It needs no entry. But each release would supersede its host's other requests, and time alone refills a quota.
- **One watermark for each author.** It would end that key's other requests and request files.
- **The registration's index in the key's record.** Hosts decode that record in a relay's proof, and it would stay for good.

## Cost

A reported rejection takes one commit, or one more round of refusals, and adds an entry that names the instance. It no longer waits 5 s for a silent replica.
A cancellation of a control operation has that priority, and only an admin or a member can log one. Any other has the priority of an issuance, so 100,000 hosts that are all refused without end add 10,000 entries a second at most.
Each registration keeps a record of 24 bytes for an hour. A request costs two more lookups if a key was registered or a request cancelled since its author's head.

A call stops waiting for a quota if its next attempt would leave less than a second to cancel. Before state version 5, and for a client that has
not yet seen a head of that version, a rejected request stays valid.
