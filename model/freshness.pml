/*
 * The freshness rule across a membership change, for n = 4 and f = 1.
 *
 * Heads have sizes 1 to HEADS. The old members 0, 1 and 2 cosign up to BOUNDARY; the new members
 * 1, 2 and 3 cosign the rest once BOUNDARY is committed. Each epoch's fourth member signs anything,
 * so a quorum is any two correct members of an epoch. A member may skip heads, as in catch-up.
 *
 * The resolver creates a nonce, and each member attests the largest head that it has cosigned.
 * The resolver accepts head H if a quorum of the membership in force after H attests at most H.
 * It also accepts a digest that a correct member has signed for H and that membership's epoch. The
 * member signs after the same check under its own epoch, which may be the old one.
 *
 * Property: an accepted head is at least as large as every head committed before the nonce.
 *
 * Mutants:
 *   ATTEST_COMMITTED   a member attests the largest head that it knows to be committed
 *   MEMBERSHIP_BEFORE  the resolver counts the members that cosigned H
 *   WITHOUT_NONCE      an attestation from before the nonce counts
 *   DIGEST_UNATTESTED  a member signs a digest without checking the attestations
 *   DIGEST_ANY_EPOCH   a digest's signature does not cover the signer's epoch
 */

#define HEADS 4
#define BOUNDARY 2
#define NO_ATTESTATION 255

byte cosigned[4]; /* bit s is set if the member has cosigned head s */
byte attested[4] = NO_ATTESTATION;
byte signedDigests[2]; /* for each epoch, bit s is set if a digest for head s is signed */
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
#define isAttested(epoch, size) ((attested[epoch] <= size) + (attested[epoch + 1] <= size) + (attested[epoch + 2] <= size) >= 2)
#ifdef DIGEST_ANY_EPOCH
#define hasDigest(size) (((signedDigests[0] | signedDigests[1]) >> size) & 1)
#else
#define hasDigest(size) ((signedDigests[getFirstAttester(size)] >> size) & 1)
#endif
#define isFresh(size) (isAttested(getFirstAttester(size), size) || hasDigest(size))
#ifdef DIGEST_UNATTESTED
#define maySign(epoch, size) hasNonce
#else
#define maySign(epoch, size) (hasNonce && isAttested(epoch, size))
#endif

/* A signature only enables the resolver, so signing for every possible head is the worst case. */
inline signDigests(epoch) {
	signedDigests[epoch] = (maySign(epoch, 1) << 1) | (maySign(epoch, 2) << 2) | (maySign(epoch, 3) << 3) | (maySign(epoch, 4) << 4)
}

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
	:: d_step { signDigests(0); signDigests(1) }
	:: acceptHead(1)
	:: acceptHead(2)
	:: acceptHead(3)
	:: acceptHead(4)
	od
}
