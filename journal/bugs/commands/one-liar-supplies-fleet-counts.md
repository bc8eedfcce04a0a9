# One liar supplied the counts of `septet fleet`

**Found by** the author of the fleet view, who recorded it as a limit.

**Symptom.** A member that reported the median log size supplied every count, and the lists of overdue certificates and relays. With a later
time it also supplied the text of a refusal that all members had reported.

**Cause.** The command chose one member's whole summary, since correct members scan different states.

**Fix.** Each count is the median of the members, and a row needs more than f reporters. With five replies, a figure then lies between those of two correct members.
The command still needs no quorum, and says `UNCONFIRMED` with fewer replies.

Two things cannot be confirmed. A relay sends a request to only some members, so a correct member's rate may be its own, and looks like an invented one.
A refusal that two liars and one correct member have sent to a host has one honest reporter. To require three would let liars hide it, so it is listed as `(unconfirmed)`.

**Cost.** While the fleet changes, the counts may be of different states and not add up. A certificate that has just become overdue is listed once three members have scanned it.
`summary_source` now names all reporters.

**Tests.** `cli.TestTwoLiarsChangeNoCountOrRowOfAFleetReport` and `cli.TestFleetReportMarksWhatLiarsCouldHaveChosen`.
