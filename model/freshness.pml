/*
 * The freshness rule across a membership change, for n = 4 and f = 1.
 *
 * Heads have sizes 1 to HEADS. The old members 0, 1 and 2 cosign up to BOUNDARY; the new members
 * 1, 2 and 3 cosign the rest once BOUNDARY is committed. Each epoch's fourth member signs anything,
 * so a quorum is any two correct members of an epoch. A member may skip heads, as in catch-up.
 *
 * The resolver creates a nonce, and each member attests the largest head that it has cosigned.
 * The resolver accepts head H if a quorum of the membership in force after H attests at most H.
 *
 * Property: an accepted head is at least as large as every head committed before the nonce.
 *
 * Mutants:
 *   ATTEST_COMMITTED   a member attests the largest head that it knows to be committed
 *   MEMBERSHIP_BEFORE  the resolver counts the members that cosigned H
 *   WITHOUT_NONCE      an attestation from before the nonce counts
 */

#define HEADS 4
#define BOUNDARY 2
#define NO_ATTESTATION 255

byte cosigned[4]; /* bit s is set if the member has cosigned head s */
byte attested[4] = NO_ATTESTATION;
bool hasNonce;
byte committedBeforeNonce;

/* The correct members of an epoch are first, first + 1 and first + 2. */
#define getFirstSigner(size) (size > BOUNDARY)
#ifdef MEMBERSHIP_BEFORE
#define getFirstAttester(size) (size > BOUNDARY)
#else
#define getFirstAttester(size) (size >= BOUNDARY)
#endif

#define hasCosigned(offset, size) ((cosigned[getFirstSigner(size) + offset] >> size) & 1)
#define isCommitted(size) (hasCosigned(0, size) + hasCosigned(1, size) + hasCosigned(2, size) >= 2)
#define isCovered(offset, size) (attested[getFirstAttester(size) + offset] <= size)
#define isFresh(size) (isCovered(0, size) + isCovered(1, size) + isCovered(2, size) >= 2)

inline cosignHead(size) {
	d_step {
		size > largestCosigned && _pid >= getFirstSigner(size) && _pid <= getFirstSigner(size) + 2 &&
			(size <= BOUNDARY || isCommitted(BOUNDARY));
		cosigned[_pid] = cosigned[_pid] | (1 << size);
		largestCosigned = size
	}
}

inline acceptHead(size) {
	d_step { hasNonce && isCommitted(size) && isFresh(size); assert(size >= committedBeforeNonce) }
}

active [4] proctype runMember() {
	byte largestCosigned;
end:
	do
	:: cosignHead(1)
	:: cosignHead(2)
	:: cosignHead(3)
	:: cosignHead(4)
	:: d_step { hasNonce; attested[_pid] = largestCosigned }
#ifdef ATTEST_COMMITTED
	/* The cosignatures for its latest head have not reached the member yet. */
	:: d_step { hasNonce && largestCosigned == 2 && isCommitted(1); attested[_pid] = 1 }
#endif
#ifdef WITHOUT_NONCE
	:: d_step { !hasNonce; attested[_pid] = largestCosigned }
#endif
	od
}

active proctype runResolver() {
	byte candidate;
	d_step {
		for (candidate : 1 .. HEADS) {
			committedBeforeNonce = (isCommitted(candidate) -> candidate : committedBeforeNonce)
		}
		hasNonce = true
	}
end:
	do
	:: acceptHead(1)
	:: acceptHead(2)
	:: acceptHead(3)
	:: acceptHead(4)
	od
}
