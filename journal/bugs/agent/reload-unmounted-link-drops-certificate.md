# A reload drops a certificate while the volume of a link is unmounted

**Found by** an independent tester of [the check for new link targets](reload-ignores-retargeted-link.md), which introduced it.

**How it showed.** A real agent was reloaded without a quorum while the volume with a link of `files.directory` was unmounted.
After the mount and another reload, it reported "no certificate has been delivered", although the files were valid.
The script showed it in five of five runs. Its control, the commit before that check and 17dd522 each held in one run.

**Cause.** `hasNewTarget` takes an absent link for a link with an absent new target, and the restart cannot read the former target.

**Failed attempt.** An absent directory counted only if its path had a dangling link and the used path still existed. That [missed some new targets](reload-ignores-link-to-new-release.md).

**Fix.** An absent directory counts only if a link on its path differs from those that the store followed. Neither an unmounted volume nor a removed link has one.

**Test.** `agent.TestAbsentDirectoryHasANewTargetOnlyIfALinkHas`.

**Later.** The tracking of link targets and its tests were removed. [A path that leads to other files gets new ones](../../agent-resources.md).
