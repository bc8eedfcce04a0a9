# A reload ignores a link whose new target lacks the rest of the path

**Found by** an independent tester of [the fix for unmounted links](reload-unmounted-link-drops-certificate.md), which introduced it.

**How it showed.** With `files.directory = live/tls`, a real agent wrote no files after `live` was changed to an empty directory and the agent was reloaded.
The script showed it in five of five runs, and in one run on 17dd522. Its control and the commit before that fix each held in one run.

**Cause.** `hasNewTarget` accepts an absent directory only behind a dangling link.

**Failed attempt.** A patch also accepted an absent directory whose last existing element resolves through a link to a path that does not contain the used one.
The script then held, but a link that was removed below another link was again replaced by a directory.

**Fix.** The store records the links that it followed. An absent directory has a new target if its path now has another link. That replaces two rules that
guessed from the paths, and restores a row of `TestHasNewTarget` that the second had made less strict.

**Test.** `agent.TestAbsentDirectoryHasANewTargetOnlyIfALinkHas`.

**Later.** The tracking of link targets and its tests were removed. [A path that leads to other files gets new ones](../../agent-resources.md).
