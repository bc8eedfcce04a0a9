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
	// listsOnlyPromisedMembers omits the links with other memberships that only the faulty member has reported.
	listsOnlyPromisedMembers bool
	// usesGenerationsOnce omits competing links of one generation.
	usesGenerationsOnce bool
}

// A variant weakens one rule.
type variant string

const (
	unweakened                 variant = ""
	signsGenerationTwice       variant = "signs-generation-twice"
	votesAfterSigning          variant = "votes-after-signing"
	chainInDataDirectory       variant = "chain-in-data-directory"
	sizeInDataDirectory        variant = "size-in-data-directory"
	ignoresEpochStart          variant = "ignores-epoch-start"
	lossBelowExecutedSize      variant = "loss-below-executed-size"
	losslessWithoutSize        variant = "lossless-without-size"
	keepsUnprovenTree          variant = "keeps-unproven-tree"
	keepsDroppedHead           variant = "keeps-dropped-head"
	acceptsOldReports          variant = "accepts-old-reports"
	controlNotStored           variant = "control-not-stored"
	acceptsOlderControl        variant = "accepts-older-control"
	erasesKeysAtLink           variant = "erases-keys-at-link"
	erasesSharesAtLink         variant = "erases-shares-at-link"
	withoutControlQuorum       variant = "without-control-quorum"
	withoutEndedQuorum         variant = "without-ended-quorum"
	withoutOtherQuorum         variant = "without-other-quorum"
	promisesOnlyChangedMembers variant = "promises-only-changed-members"
	promisesNoMembers          variant = "promises-no-members"
	adoptionForgetsMembers     variant = "adoption-forgets-members"
	promisesLastSize           variant = "promises-last-size"
	anyHeadEndsPromise         variant = "any-head-ends-promise"
	oldHeadEndsPromise         variant = "old-head-ends-promise"
	promiseIsPermanent         variant = "promise-is-permanent"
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
	threePlans := keys
	threePlans.name, threePlans.firstEntries, threePlans.proposalCount = "three-plans", "B", 3
	members.listsOnlyPromisedMembers, overtaking.listsOnlyPromisedMembers = true, true
	if isDeep {
		losses.generationCount, keys.proposalCount, oldKeys.proposalCount = 3, 3, 3
		members.recoveredEntries, members.proposalCount, overtaking.listsOnlyPromisedMembers = "B", 3, false
		return []check{{bounds: overtaking}, {bounds: members}, {bounds: losses}, {bounds: keys}, {bounds: oldKeys}}
	}
	overtaking.usesGenerationsOnce = true
	return []check{
		{bounds: overtaking}, {bounds: members}, {bounds: losses}, {bounds: keys}, {bounds: oldKeys}, {bounds: overtakenShares}, {bounds: threePlans},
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
		{threePlans, erasesKeysAtLink, blockedRecovery},
		{members, withoutControlQuorum, droppedEpoch},
		{members, withoutEndedQuorum, unorderedChains},
		{members, withoutOtherQuorum, droppedEpoch},
		{members, promisesNoMembers, droppedEpoch},
		{overtaking, promisesOnlyChangedMembers, droppedEpoch},
		{overtaking, adoptionForgetsMembers, droppedEpoch},
	}
}
