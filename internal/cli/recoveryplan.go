package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

type recoveryFlags struct {
	receiptPaths  []string
	receiptLoader credentials.ReceiptLoader
	abandoned     []string
	acceptsLoss   bool
	// writesFile is set if the admins get a request file, which they read before it is submitted.
	writesFile bool
}

// buildRecovery returns the recovery that keeps all that any member or receipt proves, except for
// what flags give up.
func (s *session) buildRecovery(ctx context.Context, flags *recoveryFlags) (*recoveryPlan, error) {
	statuses, err := s.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	recovery, participants, err := classifyMembers(statuses, flags.abandoned, s.Chain().Latest())
	if err != nil {
		return nil, err
	}
	known, err := s.listKnownHeads(statuses, flags)
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.startTimeout()
	defer cancel()
	largest := known[len(known)-1]
	search := heldHeadSearch{members: participants, survivors: recovery.Terms.Survivors, maxFaulty: s.Chain().Latest().MaxFaulty()}
	if flags.acceptsLoss {
		search.incomplete = listIncompleteLearners(statuses, participants)
	}
	held, err := search.waitForHeldHead(ctx, func(memberName string) (*schema.Head, error) {
		head, err := s.offerHeads(memberName, known)
		if head != nil {
			known = sortHeads(append(known, head))
		}
		return head, err
	})
	if err != nil {
		return nil, err
	}
	if flags.acceptsLoss {
		recovery.Terms.Head, largest = held, known[len(known)-1]
	}
	if largest.Size > held.Size {
		if !flags.acceptsLoss {
			return nil, fmt.Errorf("a head of size %d is committed, and the members hold only %d entries; restore the others from a member or mirror, "+
				"or give them up with --accept-loss", largest.Size, held.Size)
		}
		recovery.Terms.LostSize = largest.Size
	}
	membership, err := s.Chain().MembershipAfter(held)
	if err != nil {
		return nil, err
	}
	membership = selectResumedEpoch(s.Chain(), recovery.Terms, membership, statuses)
	recovery.Tree, recovery.Terms.Epoch = held.Tree, membership.Epoch
	if err := raiseLostSize(recovery, statuses, membership, flags); err != nil {
		return nil, err
	}
	if err := checkSigningKeys(s.Chain(), recovery.Terms, held, membership, statuses); err != nil {
		return nil, err
	}
	recovery.Terms.Time = max(findMedianTime(statuses), largest.Seal.Time) // a later head is not given up
	return &recoveryPlan{recovery, statuses, membership}, nil
}

// raiseLostSize has recovery cover the entries that the key directories show. If a quorum of learners has held
// some of them, they may have committed, and the admins must give a flag or read the request file.
func raiseLostSize(recovery *schema.Recovery, statuses []client.MemberStatus, membership *schema.Membership, flags *recoveryFlags) error {
	terms, peakSize := recovery.Terms, findPeakLogSize(statuses, membership.MaxFaulty())
	if !terms.MayLoseEntries(membership) || peakSize <= recovery.Tree.Size {
		return nil
	}
	terms.LostSize = max(terms.LostSize, peakSize)
	holderCount := 0
	for _, member := range statuses {
		if getLearnerMark(member.Status) != nil && member.Status.PeakLogSize > recovery.Tree.Size {
			holderCount++
		}
	}
	if holderCount < membership.Quorum() || flags.writesFile || flags.acceptsLoss || len(flags.abandoned) > 0 {
		return nil
	}
	return fmt.Errorf("%d members have lost logs of up to %d entries, and the recovery continues from size %d; restore the other entries from a member or mirror, "+
		"read the loss in a file from --out, or give them up with --accept-loss", holderCount, terms.LostSize, recovery.Tree.Size)
}

// findPeakLogSize returns the largest size that the logs of more than maxFaulty reachable members have had. A quorum has
// held every committed or signed entry, and a liar cannot raise the result.
func findPeakLogSize(statuses []client.MemberStatus, maxFaulty int) int64 {
	return findConfirmedMaximum(statuses, maxFaulty, func(status *client.Status) int64 { return status.PeakLogSize })
}

// findConfirmedMaximum returns the largest value that getValue reaches for more than maxFaulty members. An unreachable one counts as 0.
func findConfirmedMaximum[T ~int64](statuses []client.MemberStatus, maxFaulty int, getValue func(*client.Status) T) T {
	values := make([]T, len(statuses))
	for i, member := range statuses {
		if member.Status != nil {
			values[i] = getValue(member.Status)
		}
	}
	slices.Sort(values)
	return values[len(values)-1-maxFaulty]
}

// findMedianTime returns the median clock of the reachable members, which are a quorum. A recovery may truncate every
// batch that they date before it, so a date from a fast local clock would cover batches that follow it.
func findMedianTime(statuses []client.MemberStatus) schema.Timestamp {
	var times []time.Time
	for _, member := range statuses {
		if member.Status != nil {
			times = append(times, member.Status.WallTime)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return schema.TimestampOf(times[len(times)/2])
}

// getLearnerMark also returns the mark of a member that votes by an earlier recovery, which a later one may supersede.
func getLearnerMark(status *client.Status) *schema.Hash {
	if status == nil {
		return nil
	}
	return cmp.Or(status.LearnerMark, status.RecoveredMark)
}

// classifyMembers returns a recovery without a tree, and the members that are not abandoned.
func classifyMembers(statuses []client.MemberStatus, abandoned []string, membership *schema.Membership) (*schema.Recovery, []schema.Member, error) {
	terms := new(schema.RecoveryTerms)
	for _, name := range abandoned {
		member := membership.ByName(config.NormalizeName(strings.TrimSpace(name)))
		if member == nil {
			return nil, nil, invalidInputf("--abandon: epoch %d has no member named %q", membership.Epoch, name)
		}
		terms.Abandoned = append(terms.Abandoned, member.Name)
	}
	slices.Sort(terms.Abandoned)
	terms.Abandoned = slices.Compact(terms.Abandoned)

	recovery := &schema.Recovery{Terms: terms}
	var participants []schema.Member
	var learners, unreachable []string
	var failures []error
	for _, status := range statuses {
		name, mark := status.Member.Name, getLearnerMark(status.Status)
		switch {
		case slices.Contains(terms.Abandoned, name):
			continue
		case status.Status == nil:
			unreachable, failures = append(unreachable, name), append(failures, fmt.Errorf("%s: %w", name, status.Err))
		case mark == nil:
			terms.Survivors = append(terms.Survivors, name)
		default:
			recovery.Marks, learners = append(recovery.Marks, *mark), append(learners, name)
		}
		participants = append(participants, status.Member)
	}
	// A liar can spread a recovery after the learners' volumes have returned. Only a later one releases its survivors.
	isSuperseding := slices.ContainsFunc(statuses, func(s client.MemberStatus) bool { return s.Status != nil && s.Status.HasPendingRecovery })
	lostKeysAdvice := fmt.Sprintf("if fewer than %d members still have their key directories, the cluster needs a new genesis", membership.Quorum())
	switch reachableCount := len(participants) - len(unreachable); {
	case reachableCount == 0:
		return nil, nil, &exitError{exitUnavailable, fmt.Errorf("no member is reachable under its key of epoch %d; start them, "+
			"and if they were restored from a log that precedes their key rotations, restore a later one; %s\n%w", membership.Epoch, lostKeysAdvice, errors.Join(failures...))}
	case len(learners) == 0 && !isSuperseding:
		return nil, nil, errors.New("no reachable member has lost its data, so there is nothing to recover")
	case len(terms.Survivors) >= membership.Quorum() && !isSuperseding:
		return nil, nil, fmt.Errorf("%d members have their data, which is a quorum, so %s can rejoin without a recovery", len(terms.Survivors), strings.Join(learners, ", "))
	case len(unreachable) > 0 && reachableCount < membership.Quorum():
		return nil, nil, &exitError{exitUnavailable, fmt.Errorf("%d participants are reachable, expected a quorum of %d, so --abandon cannot help; start %s; %s\n%w",
			reachableCount, membership.Quorum(), strings.Join(unreachable, ","), lostKeysAdvice, errors.Join(failures...))}
	case len(unreachable) > 0:
		return nil, nil, &exitError{exitUnavailable, fmt.Errorf("unreachable members may hold the only copy of committed entries; start them, "+
			"or give up their data with --abandon %s\n%w", strings.Join(unreachable, ","), errors.Join(failures...))}
	case len(participants) < membership.Quorum():
		return nil, nil, invalidInputf("--abandon leaves %d members, expected a quorum of %d", len(participants), membership.Quorum())
	}
	return recovery, participants, nil
}

// listKnownHeads returns the heads of the receipts, those that members wait for, and the largest that
// this machine or a member has, by ascending size.
func (s *session) listKnownHeads(statuses []client.MemberStatus, flags *recoveryFlags) ([]*schema.Head, error) {
	ctx, cancel := s.startTimeout()
	defer cancel()
	head, err := s.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	heads := append(listAwaitedHeads(s.Chain(), statuses), head)
	for _, path := range flags.receiptPaths {
		receipt, err := loadWithChain(ctx, s, path, flags.receiptLoader.Load)
		if err != nil {
			return nil, err
		}
		heads = append(heads, &receipt.Head)
	}
	return sortHeads(heads), nil
}

// sortHeads returns the distinct heads by ascending size.
func sortHeads(heads []*schema.Head) []*schema.Head {
	slices.SortFunc(heads, func(a, b *schema.Head) int { return cmp.Compare(a.Size, b.Size) })
	return slices.CompactFunc(heads, func(a, b *schema.Head) bool { return a.Tree == b.Tree })
}

// listAwaitedHeads returns the valid heads among those whose entries the members wait for.
func listAwaitedHeads(chain *verify.Chain, statuses []client.MemberStatus) (heads []*schema.Head) {
	for _, member := range statuses {
		if member.Status == nil {
			continue
		}
		head := new(schema.Head)
		err := wire.Unmarshal(member.Status.AwaitedHead, head)
		if err == nil && chain.VerifyHead(head) == nil {
			heads = append(heads, head)
		}
	}
	return heads
}

// offerHeads offers heads, which ascend, to a member that may hold entries whose head it has not saved.
// It returns the member's head afterwards, or nil.
func (s *session) offerHeads(memberName string, heads []*schema.Head) (held *schema.Head, err error) {
	for _, offered := range slices.Backward(heads) {
		if held != nil && held.Size >= offered.Size {
			break
		}
		ctx, cancel := s.startTimeout()
		held, err = s.OfferHead(ctx, memberName, offered)
		cancel()
		if err != nil {
			return nil, err
		}
	}
	return held, nil
}

// A heldHeadSearch finds the head from which a recovery continues.
type heldHeadSearch struct {
	members []schema.Member
	// The head of an incomplete member may be a liar's snapshot. It confirms any smaller head, and is not chosen.
	survivors, incomplete []string
	maxFaulty             int
}

// listIncompleteLearners returns the learners among participants that lack tiles, unless all participants are such.
func listIncompleteLearners(statuses []client.MemberStatus, participants []schema.Member) (names []string) {
	for _, member := range statuses {
		if slices.Contains(participants, member.Member) && getLearnerMark(member.Status) != nil && member.Status.Backfill != nil && member.Status.Backfill.MissingTiles > 0 {
			names = append(names, member.Member.Name)
		}
	}
	if len(names) == len(participants) {
		return nil
	}
	return names
}

// waitForHeldHead returns the largest head of members, once more than maxFaulty of them have it. A liar
// can claim a head whose entries are lost, and no learner would ever catch up with that. It can also give the
// learners a snapshot of that head, so all survivors, or more than maxFaulty of them, must have it too.
func (s heldHeadSearch) waitForHeldHead(ctx context.Context, getHead func(memberName string) (*schema.Head, error)) (*schema.Head, error) {
	for {
		largest, trees := new(schema.Head), map[string]schema.Tree{}
		for _, member := range s.members {
			held, err := getHead(member.Name)
			if err != nil {
				return nil, &exitError{exitUnavailable, fmt.Errorf("%s has sent no valid head, and may hold the only copy of committed entries; "+
					"repeat the command, or stop that member and add --abandon %[1]s to give up its data\n%w", member.Name, err)}
			}
			if held == nil {
				continue
			}
			trees[member.Name] = held.Tree
			if held.Size > largest.Size && !slices.Contains(s.incomplete, member.Name) {
				largest = held
			}
		}
		if largest.Size == 0 {
			return nil, errors.New("no member holds the log; fill a data directory with `septet log restore`")
		}
		claimants := slices.DeleteFunc(slices.Sorted(maps.Keys(trees)), func(name string) bool { return trees[name] != largest.Tree && trees[name].Size <= largest.Size })
		lagging := slices.DeleteFunc(slices.Clone(s.survivors), func(name string) bool { return slices.Contains(claimants, name) })
		var refusal error
		switch {
		case len(claimants) <= s.maxFaulty:
			refusal = fmt.Errorf("the head of size %d is claimed only by %s; repeat the command once the others have caught up, "+
				"or use --abandon %[2]s if they receive no entries", largest.Size, strings.Join(claimants, ","))
		case len(lagging) > 0 && len(s.survivors)-len(lagging) <= s.maxFaulty:
			refusal = fmt.Errorf("the survivors %s lack the head of size %d; repeat the command once they have caught up; if they receive no entries, "+
				"abandon the member that supplied that head and use --accept-loss, or use --abandon %[1]s", strings.Join(lagging, ","), largest.Size)
		default:
			return largest, nil
		}
		select {
		case <-time.After(observationInterval):
		case <-ctx.Done():
			return nil, &exitError{exitUnavailable, refusal}
		}
	}
}

// describeRecovery says what the admins sign for.
func describeRecovery(recovery *schema.Recovery) string {
	text := fmt.Sprintf("let the members with learner marks %s vote again once their log contains the tree of size %d with root %s",
		recovery.Marks, recovery.Tree.Size, recovery.Tree.Root)
	terms := cmp.Or(recovery.Terms, new(schema.RecoveryTerms))
	if terms.Head != nil {
		text += "; LOSE any later entry, which the members delete"
	} else if len(terms.Survivors) > 0 {
		text += fmt.Sprintf("; keep every later batch that one of %q has prepared", terms.Survivors)
	} else {
		text += "; LOSE any later entry"
	}
	if len(terms.Abandoned) > 0 {
		text += fmt.Sprintf("; LOSE every entry that only %q hold", terms.Abandoned)
	}
	if terms.LostSize > 0 {
		text += fmt.Sprintf("; LOSE the committed entries %d to %d", recovery.Tree.Size, terms.LostSize-1)
		if terms.Head == nil && len(terms.Survivors) > 0 {
			text += ", unless they are in such a batch"
		}
	}
	if unrevoked := describeUnrevokedSerials(recovery); unrevoked != "" {
		text += "; " + unrevoked
	}
	return text
}
