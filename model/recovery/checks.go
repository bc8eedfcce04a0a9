package main

// bounds limit one search.
type bounds struct {
	name string
	// linkCount limits the length of a chain, and proposalCount the recovery links that any correct member signs.
	linkCount       int
	generationCount int8
	proposalCount   int8
	// These are the entryKinds that an epoch decides after the genesis, an ordinary link and a recovery link.
	firstEntries, rotatedEntries, recoveredEntries string
	// replacesMember makes each boundary a change of the members instead of a key rotation.
	replacesMember bool
	// lacksFirstSizes means that no key directory records the sizes of the first epoch.
	lacksFirstSizes bool
	// keepsNothing limits the admins to links that accept the loss of the whole log.
	keepsNothing bool
	// checksOnlySafety is set for bounds that include the known deadlock, at which the search would end.
	checksOnlySafety bool
}

// A variant weakens one rule.
type variant string

const (
	unweakened                variant = ""
	signsGenerationTwice      variant = "signs-generation-twice"
	votesAfterSigning         variant = "votes-after-signing"
	chainInDataDirectory      variant = "chain-in-data-directory"
	sizeInDataDirectory       variant = "size-in-data-directory"
	ignoresEpochStart         variant = "ignores-epoch-start"
	lossBelowExecutedSize     variant = "loss-below-executed-size"
	losslessWithoutSize       variant = "lossless-without-size"
	keepsUnprovenTree         variant = "keeps-unproven-tree"
	keepsDroppedHead          variant = "keeps-dropped-head"
	acceptsOldReports         variant = "accepts-old-reports"
	controlNotStored          variant = "control-not-stored"
	acceptsOlderControl       variant = "accepts-older-control"
	planControlNotStored      variant = "plan-control-not-stored"
	comparesSizesOfBranches   variant = "compares-sizes-of-branches"
	promiseOutlivesGeneration variant = "promise-outlives-generation"
	erasesSharesAtLink        variant = "erases-shares-at-link"
	withoutControlQuorum      variant = "without-control-quorum"
	withoutEndedQuorum        variant = "without-ended-quorum"
	promisesNoMembers         variant = "promises-no-members"
	adoptionForgetsMembers    variant = "adoption-forgets-members"
	promisesLastSize          variant = "promises-last-size"
	anyHeadEndsPromise        variant = "any-head-ends-promise"
	oldHeadEndsPromise        variant = "old-head-ends-promise"
	promiseIsPermanent        variant = "promise-is-permanent"
)

type check struct {
	bounds   bounds
	variant  variant
	expected violation
}

func (c check) getName() string {
	if c.variant == unweakened {
		return c.bounds.name
	}
	return c.bounds.name + "/" + string(c.variant)
}

func listChecks(isDeep bool) []check {
	losses := bounds{name: "losses", linkCount: 2, generationCount: 2, proposalCount: 3, firstEntries: "ee", recoveredEntries: "e"}
	keys := bounds{name: "keys", linkCount: 2, generationCount: 2, proposalCount: 2, firstEntries: "CB", rotatedEntries: "e", recoveredEntries: "C"}
	members := bounds{name: "members", linkCount: 2, generationCount: 2, proposalCount: 2, firstEntries: "B", rotatedEntries: "e", replacesMember: true}
	overtaking := members
	overtaking.name, overtaking.generationCount, overtaking.proposalCount, overtaking.keepsNothing = "three-generations", 3, 3, true
	overtakenShares := overtaking
	overtakenShares.name, overtakenShares.firstEntries, overtakenShares.replacesMember = "three-generations-of-shares", "C", false
	oldKeys := losses
	oldKeys.name, oldKeys.lacksFirstSizes, oldKeys.proposalCount = "old-key-directories", true, 2
	// An expected failure. See journal/bugs/recovery/promised-members-conflict-with-a-later-record.md.
	knownDeadlock := keys
	knownDeadlock.name, knownDeadlock.firstEntries, knownDeadlock.proposalCount = "known-deadlock", "B", 3
	if isDeep {
		losses.generationCount, keys.proposalCount, oldKeys.proposalCount = 3, 3, 3
		members.recoveredEntries, members.proposalCount, overtaking.linkCount = "B", 3, 3
		keys.checksOnlySafety, members.checksOnlySafety = true, true
		return []check{{bounds: overtaking}, {bounds: members}, {bounds: losses}, {bounds: keys}, {bounds: oldKeys}}
	}
	return []check{
		{bounds: overtaking}, {bounds: members}, {bounds: losses}, {bounds: keys}, {bounds: oldKeys}, {bounds: overtakenShares},
		{knownDeadlock, unweakened, blockedRecovery},
		{losses, signsGenerationTwice, unorderedChains},
		{losses, votesAfterSigning, silentLoss},
		{losses, chainInDataDirectory, silentLoss},
		{losses, sizeInDataDirectory, silentLoss},
		{losses, ignoresEpochStart, reusedIndex},
		{losses, lossBelowExecutedSize, reusedIndex},
		{losses, keepsUnprovenTree, forgedBatch},
		{losses, keepsDroppedHead, revivedBranch},
		{losses, acceptsOldReports, revivedBranch},
		{losses, promisesLastSize, reusedIndex},
		{losses, anyHeadEndsPromise, reusedIndex},
		{losses, promiseIsPermanent, permanentPromise},
		{oldKeys, losslessWithoutSize, silentLoss},
		{oldKeys, oldHeadEndsPromise, droppedEpoch},
		{keys, controlNotStored, blockedRecovery},
		{keys, acceptsOlderControl, undoneControl},
		{overtakenShares, erasesSharesAtLink, blockedRecovery},
		{members, planControlNotStored, blockedRecovery},
		{members, comparesSizesOfBranches, blockedRecovery},
		{keys, promiseOutlivesGeneration, blockedRecovery},
		{members, withoutControlQuorum, droppedEpoch},
		{members, withoutEndedQuorum, unorderedChains},
		{overtaking, promisesNoMembers, blockedRecovery},
		{overtaking, adoptionForgetsMembers, blockedRecovery},
	}
}
