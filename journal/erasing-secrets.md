# Erasing old shares from memory

A resharing helps only if old shares are gone. They were erased from the key file but not from memory, and
the signing key aliased the buffer of the whole file as it was at the start.

`runtime/secret` would also cover stacks and registers, but needs an experiment flag in every build. So the code overwrites
what it owns: the key file's buffers, replaced shares and seeds, coefficients, masks and hash inputs. Nonces
are stored by pointer, because a growing map leaves copies of its values, and a used nonce reveals the share.

`TestResharingLeavesNoOldSecretOnTheHeap` runs two ceremonies with the collector off, reopening the store at each step, and searches a
heap dump. It found 30 to 50 copies of each old seed and share before, and finds none now.

Not covered: dead stack frames, and retired signing keys, of which `crypto/ed25519` makes its own copies.
