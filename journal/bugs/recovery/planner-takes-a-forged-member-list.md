# The planner took a forged list of members that its quorum did not need

Fixed. It cost availability only. A second reading found it, and `planner.TestPlanOmitsAListThatALiarAddsToATrueOne` reproduces it.

## Execution

1. Three correct members are promised to a plan with other members, so the next plan must list those.
2. One liar reports that list and a forged one, whose new members are its own replicas. They answer the survey.
3. The plan lists both, and the forged members never sign. The error names them and not the liar, which reports new names for the next plan.

## Cause

The planner added all lists of one member at a time, and preferred the member after which the fewest others would refuse. A liar's superset always won.

## Fix

The planner compares every set of at most two reported lists, and takes the smallest that gives a quorum.
If two correct members and two liars report different lists, the reports do not show which is forged. A warning then names the members that need the chosen list, so that the admins can abandon them.

## Proofs, from state version 5

A promise keeps the plan of each list with its approvals, and the status reports them. The planner drops every set with an unapproved list if an approved set can give a quorum,
also if that set waits for a member that is down. It verifies the approvals under the admins of the new plan, and ignores the plans of completed generations.

It does not ignore unapproved lists altogether, since a correct member has no valid proof of a promise from before version 5, from under admins that have since been replaced,
or of a generation below that of the last link. If a quorum needs such a member, the rule and the warning above still apply.

**Cost.** The key directory and the status of a member hold up to four plans, until its next signature replaces them.

**Tests.** `planner.TestPlanTakesAnApprovedListInsteadOfAForgedOne`, `recovery.TestStatusHasTheApprovedPlanOfEachPromisedList` and `sim.TestPromiseKeepsItsApprovedPlansFromVersion5On`.
