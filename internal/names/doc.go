// Package names serves and resolves the name trie.
//
// A Server runs on each replica. It answers syncs with the newest head, a consistency proof and
// what changed under the caller's selectors. The members attest to batches of nonces.
// A Resolver runs on each client. It keeps a verified copy of its names,
// so that a lookup is a memory read and the load on replicas does not depend on the lookup rate.
// A Relay is an untrusted Server between the two, whose trie is that of a mirroring Resolver. All are
// deterministic components on a sched.Scheduler.
//
// Invariants of a Resolver: a Merkle proof ties every answer to a committed head;
// its head only grows,
// and each is proven to extend the last; head, records and deadline change together; and an answer
// that is not marked stale is given less than MaxStaleness after the creation of a nonce for which
// a quorum attested that no larger head was committed.
package names
