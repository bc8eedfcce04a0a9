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

## Open

A promise could keep the admins' approvals of its plan, so that nobody can forge a list. That would store a whole plan for each list.
