# Two faulty members ended a correct leader's view

**Found by** an independent tester of lying replicas, with the script `faulty-two-members-end-view`.

**How it showed.** Two members complained, requested resharings, and had one correct member watch nine requests for each of their steps.
After about six steps that member complained too.

**Cause.** Each copy was executable, so the member forwarded all. The leader charged it for the eight refusals, and then dropped its costly requests, which it
still timed. The member allowed each origin 50 wasted requests a second, and the leader allowed the member 20 costly ones.

**Fix.** A member watches one costly request of an origin at a time, and at most one a second that is wasted. The leader charges a held request for one failed
dry run, not for one in each slot. See [the design](../../batch-limits.md).

**Failed attempt.** With only that, the liars ended the view by submitting the copies to that member as a client, which made it their origin.
A replica now refuses a costly request of another member, which no correct member sends.

**Cost.** After two wasted costly requests of a member, the others start to time its next one up to a second later.

**Test.** `liar.TestCopiesOfCeremonyStepsReplaceNoLeader`. An adapted copy of the script uses the project's liar, whose victim is the last correct member.
