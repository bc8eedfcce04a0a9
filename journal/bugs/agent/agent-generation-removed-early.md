# While the reload command failed, generations were removed within a second

**Found by** an independent tester of the agent.

**How it showed.** With a failing reload command and revocations 1.2 s apart, generations disappeared 0.8 to 1.6 s after `current`
had named them.

**Cause.** The pause between writes began only after a successful reload.

**Fix.** Removal no longer depends on that pause: see
[files-generation-removed-early.md](files-generation-removed-early.md). The pause now follows every write.

**Cost.** None.

**Test.** `TestReplacedGenerationOutlastsLaterWritesOfAnyStore` in `internal/agent`.
