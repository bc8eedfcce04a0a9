# A recovery from key directories of 846c52b0 reverted the parameters, and refused a lost replacement of a member

**Found by** an independent tester, with the scripts `followup-old-keys-recovery-reverts-parameters` and `followup-old-keys-recovery-members`. Both still show what remains.

**Symptom.** With all data directories lost before the first start of a later program, the parameters and a pending root returned to the mirror's without a
word. After a lost replacement, every member refused the plan: "sharing 2 has the holders [1 2 3 4 5 6 8], expected the members".

**Cause.** Those key directories have the admins, the sharing and three marks. They lack the parameters, the roots' certificates and the members.

**Parameters and roots: no fix is possible.** Two clusters that differ only in a lost retention have the same key directories and mirrors. The request that the
admins sign now names these changes as lost if the control record has a state version below 4, and so does the runbook.

**Members: open, with a remedy.** The planner already gives the replicas the epoch chain of the machine on which it runs. The script's admin machine
had not stored the link. The same steps succeed if `septet recover` runs on the enrolled host, which had, and the refusal now says so.
If no host has the link, the cluster stays halted, and no member has signed or changed anything.

Building the members from the replicas' settings was not built, since it is unsafe. That plan would end the mirror's epoch, and so drop the later one, which has heads.
A host or auditor that has verified one of them never accepts such a link, and the members cannot know that none exists.

[Removing the code for those programs](../../removing-state-version-3.md) ends neither bug. The scripts start from key directories that 846c52b0 has written, and those still open.

**Test.** `cli.TestDescriptionOfARecoveryNamesEachLoss`.
