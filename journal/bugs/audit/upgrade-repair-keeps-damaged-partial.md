# A repair kept damaged partial tiles of earlier checkpoints

Found by an independent tester of upgrades and backups. After one flipped bit in `tile/entries/000.p/N`, `log mirror --repair` exited with 0 and kept the file.

**Cause.** The repair visited the tiles of the new head and checkpoint, not the files that the mirror has.

**Fix.** It walks the tile directory and verifies each partial tile that the head covers. A partial bundle is rebuilt from the mirror's wider copy,
so pruning does not matter. Without one it is renamed to `*.damaged`, as is a damaged `.last` file, and the bundle counts as lost.

**Cost.** A repair reads each partial tile once.

**Tests.** `mirror.RepairReplacesPartialTilesOfEarlierCheckpoints`, `RepairLeavesNoDamagedPartialOfAPrunedBundle`
