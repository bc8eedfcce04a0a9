package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/doctor"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const statusPollInterval = 250 * time.Millisecond

// A clusterStatus combines what the members say about themselves with the verified head.
type clusterStatus struct {
	// Leader is empty unless a quorum is serving and a majority of members name the same one.
	Leader string `json:"leader"`
	// Epoch is that of the verified epoch chain, and Size that of the largest verified head.
	Epoch        uint64      `json:"epoch"`
	Size         int64       `json:"size"`
	Domain       string      `json:"domain"`
	GenesisHash  schema.Hash `json:"genesis_hash"`
	Quorum       int         `json:"quorum"`
	ServingCount int         `json:"serving"`
	HasQuorum    bool        `json:"has_quorum"`
	// Margin is the number of members that may be destroyed.
	Margin   int             `json:"margin"`
	Replicas []replicaStatus `json:"replicas"`
	// RSARoots holds those that a majority reports.
	RSARoots []schema.RSARootReport `json:"rsa_roots,omitempty"`

	healthyCount int
	// isUncertain is set if a quorum works and hears a quorum, and too few of them are heard by one.
	isUncertain bool
	// hasReportedQuorum is set if more than f members say that they have a quorum, which may include unreachable ones.
	hasReportedQuorum bool
	// hasRecentHead is set if the head is younger, by every member's clock, than the silence that shows a link to be down.
	hasRecentHead  bool
	majorityLeader string
}

// A replicaStatus holds either a member's own report or the reason why there is none.
type replicaStatus struct {
	schema.Member
	Status *client.Status `json:"status,omitempty"`
	Error  string         `json:"error,omitempty"`
	// AddressError says why a member that has answered at another address does not at its logged one.
	AddressError string `json:"address_error,omitempty"`
	// Impairments adds what the other members observe to those in Status.
	Impairments health.Impairments `json:"impairments"`
}

func newStatusCommand() *cobra.Command {
	var requireQuorum bool
	command := newSessionCommand(&cobra.Command{
		Use:   "status",
		Short: "Ask every member for its state",
		Long: "Status works without a quorum. The epoch and size are verified, the leader is the one that a\n" +
			"majority names, and the rest is each member's own report. It exits with 4 if no member answers.",
		Example: "  septet status\n  septet status --json | jq -r .leader",
		Args:    cobra.NoArgs,
	}, loadNoKey, func(ctx context.Context, s *session, _ []string) error {
		start := time.Now()
		status, err := resolveStatus(ctx, func() (*clusterStatus, error) {
			members, err := s.GetStatus(ctx)
			if err != nil {
				return nil, err
			}
			return summarizeStatus(s.Chain(), s.Head(), members), nil
		})
		if err != nil {
			return err
		}
		if err := s.printResult(status, status.format(start, time.Now())); err != nil {
			return err
		}
		for _, member := range status.Replicas {
			if member.Status != nil && (status.HasQuorum || !requireQuorum) {
				return nil
			}
		}
		return fmt.Errorf("%w: %d of %d members are serving and %d are healthy, expected at least %d",
			client.ErrNoQuorum, status.ServingCount, len(status.Replicas), status.healthyCount, status.Quorum)
	})
	command.Flags().BoolVar(&requireQuorum, "require-quorum", false, "exit with 4 unless a quorum of members is serving")
	return command
}

// resolveStatus repeats survey while the reports leave the quorum uncertain, until ctx ends. The links do not
// determine whether batches commit, but a verified head from the time of the cuts proves it.
func resolveStatus(ctx context.Context, survey func() (*clusterStatus, error)) (*clusterStatus, error) {
	status, err := survey()
	if err != nil {
		return nil, err
	}
	for initialSize := status.getReportedSize(); status.isUncertain && !status.hasRecentHead && status.Size <= initialSize; {
		select {
		case <-ctx.Done():
			return status, nil
		case <-time.After(statusPollInterval):
		}
		if next, err := survey(); err == nil && ctx.Err() == nil { // an interrupted survey lacks reports
			status = next
		}
	}
	if status.isUncertain {
		status.HasQuorum, status.isUncertain, status.Leader = true, false, status.majorityLeader
	}
	return status, nil
}

// getReportedSize returns the largest size that a correct member is known to have committed. The client's head may be older.
func (s *clusterStatus) getReportedSize() int64 {
	sizes := make([]int64, len(s.Replicas))
	for i, replica := range s.Replicas {
		if replica.Status != nil {
			sizes[i] = replica.Status.Size
		}
	}
	slices.Sort(sizes)
	return max(s.Size, sizes[s.Quorum-1])
}

// summarizeStatus takes a verified head, or nil.
func summarizeStatus(chain *verify.Chain, head *schema.Head, members []client.MemberStatus) *clusterStatus {
	status := &clusterStatus{Epoch: chain.Epoch(), Domain: chain.Genesis().Domain, GenesisHash: chain.GenesisHash(), Quorum: chain.Latest().Quorum()}
	if head != nil {
		status.Size = head.Size
	}
	assessment := (&doctor.Observation{Membership: chain.Latest(), Members: members}).Assess()
	admittingCount, unheardCount := 0, 0 // a member without a quorum of peers stays in the serving phase
	for index, member := range members {
		replica := replicaStatus{Member: member.Member, Status: member.Status, Impairments: assessment.Members[index].Impairments}
		if member.AddressErr != nil {
			replica.AddressError = member.AddressErr.Error()
		}
		if member.Err != nil {
			replica.Error = member.Err.Error()
		} else if member.Status.Phase == protocol.PhaseServing {
			status.ServingCount++
			if member.Status.WaitingFor == "" {
				admittingCount++
			} else if member.Status.Impairments&health.Unconfirmed != 0 {
				unheardCount++
			}
		}
		status.Replicas = append(status.Replicas, replica)
	}
	status.HasQuorum, status.Margin = admittingCount >= status.Quorum && assessment.CanServe(), assessment.Margin()
	status.isUncertain = !status.HasQuorum && admittingCount > 0 && admittingCount+unheardCount >= status.Quorum && assessment.CanServe()
	status.hasReportedQuorum = admittingCount > chain.Latest().MaxFaulty() &&
		slices.ContainsFunc(members, func(member client.MemberStatus) bool { return member.Err != nil })
	status.healthyCount = assessment.CountHealthy()
	status.hasRecentHead = head != nil && !slices.ContainsFunc(members, func(member client.MemberStatus) bool {
		return member.Status != nil && member.Status.WallTime.Sub(head.Seal.Time.Time()).Abs() >= peers.SilenceTimeout
	})
	status.RSARoots, _ = doctor.AssessRSARoots(members)
	status.majorityLeader, _ = doctor.FindMajority(members, func(status *client.Status) string { return status.Leader })
	if status.HasQuorum {
		status.Leader = status.majorityLeader
	}
	return status
}

// format returns the text of reports that were made between start and now.
func (s *clusterStatus) format(start, now time.Time) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: leader %s, epoch %d, size %d\n", s.Domain, cmp.Or(sanitizeText(s.Leader), "none"), s.Epoch, s.Size)
	fmt.Fprintf(&text, "%d of %d members are serving and the quorum is %d: %s\n", s.ServingCount, len(s.Replicas), s.Quorum, s.describeMargin())
	for i := range s.RSARoots {
		text.WriteString(sanitizeText(doctor.DescribeRSARoot(&s.RSARoots[i])) + "\n")
	}
	text.WriteString("\nMEMBER\tDATACENTER\tADDRESS\tPHASE\tEPOCH\tVIEW\tSIZE\tPEERS\tCERTIFICATE\tVERSION\n")
	for _, replica := range s.Replicas {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", replica.Name, replica.Datacenter, replica.Address, replica.formatColumns(now))
	}
	// Members that make the same remark share one line.
	var remarks []string
	reporters := map[string][]string{}
	for _, replica := range s.Replicas {
		for _, remark := range replica.listRemarks(start, now) {
			if reporters[remark] == nil {
				remarks = append(remarks, remark)
			}
			reporters[remark] = append(reporters[remark], replica.Name)
		}
	}
	if len(remarks) > 0 {
		text.WriteString("\n")
	}
	for _, remark := range remarks {
		fmt.Fprintf(&text, "%s: %s\n", strings.Join(reporters[remark], ", "), sanitizeText(remark))
	}
	backfills := s.collectBackfills()
	for _, name := range slices.Sorted(maps.Keys(backfills)) {
		fmt.Fprintf(&text, "%s: the backfill of the log is at %v\n", sanitizeText(name), backfills[name])
	}
	return text.String()
}

// collectBackfills returns the progress by name. That of a pending member comes through its peers.
func (s *clusterStatus) collectBackfills() map[string]*protocol.BackfillStatus {
	backfills := map[string]*protocol.BackfillStatus{}
	for _, replica := range s.Replicas {
		if replica.Status == nil {
			continue
		}
		if replica.Status.Backfill != nil {
			backfills[replica.Name] = replica.Status.Backfill
		}
		for _, peer := range replica.Status.Peers {
			if peer.Backfill != nil && peer.IsPending {
				backfills[peer.Name] = peer.Backfill
			}
		}
	}
	return backfills
}

func (s *clusterStatus) describeMargin() string {
	switch healthyCount := s.healthyCount; {
	case s.ServingCount < s.Quorum && s.hasReportedQuorum:
		return "NO QUORUM is reachable from this machine, but members report that they have one"
	case s.ServingCount < s.Quorum:
		return "NO QUORUM, so writes and fresh lookups are refused"
	case s.isUncertain:
		return "links are down in one direction, so writes and fresh lookups may be refused, and NONE may fail"
	case !s.HasQuorum:
		return fmt.Sprintf("only %d are healthy, and NO QUORUM can write, sign and attest", healthyCount)
	case s.Margin < healthyCount-s.Quorum && healthyCount >= s.Quorum:
		return fmt.Sprintf("a pending membership has a lower margin, so %d more may fail", max(s.Margin, 0))
	case s.Margin < 0:
		return fmt.Sprintf("only %d are healthy, so NONE may fail", healthyCount)
	case healthyCount < s.ServingCount:
		return fmt.Sprintf("only %d are healthy, so %d more may fail", healthyCount, s.Margin)
	default:
		return fmt.Sprintf("%d more may fail", s.Margin)
	}
}

func (r *replicaStatus) formatColumns(now time.Time) string {
	status := r.Status
	if status == nil {
		return "unreachable\t-\t-\t-\t-\t-\t-"
	}
	channelCounts := map[protocol.Channel]int{}
	for _, peer := range status.Peers {
		channelCounts[peer.Channel]++
	}
	peers := fmt.Sprintf("%d/%d", len(status.Peers)-channelCounts[protocol.ChannelDown], len(status.Peers))
	if count := channelCounts[protocol.ChannelRecovery]; count > 0 {
		peers += fmt.Sprintf(" (%d recovery)", count)
	}
	certificate := "none"
	if remaining := status.CertificateExpiry.Sub(now); remaining > 0 {
		certificate = remaining.Round(time.Second).String() + " left"
	} else if !status.CertificateExpiry.IsZero() {
		certificate = "expired"
	}
	return fmt.Sprintf("%s\t%d\t%d\t%d\t%s\t%s\t%s", sanitizeText(string(status.Phase)), status.Epoch, status.View, status.Size, peers, certificate,
		sanitizeText(cmp.Or(status.Version, "-")))
}

// listRemarks returns what an operator should know about the member beyond its columns.
func (r *replicaStatus) listRemarks(start, now time.Time) []string {
	status := r.Status
	if status == nil {
		return []string{r.Error}
	}
	var remarks []string
	if status.WaitingFor != "" {
		remarks = append(remarks, "waiting for "+status.WaitingFor)
	} else if r.Impairments != 0 {
		remarks = append(remarks, r.Impairments.String())
	}
	if r.AddressError != "" {
		remarks = append(remarks, fmt.Sprintf("answers only at another address than %s: %s", r.Address, r.AddressError))
	}
	remarks = append(remarks, status.ImpairmentCauses...)
	if lead := status.WallTime.Sub(now); lead > status.Parameters.MaxClockSkew {
		remarks = append(remarks, fmt.Sprintf("its clock is %v ahead of this machine's", lead.Round(time.Second)))
	} else if lag := start.Sub(status.WallTime); lag > status.Parameters.MaxClockSkew {
		remarks = append(remarks, fmt.Sprintf("its clock is %v behind this machine's", lag.Round(time.Second)))
	}
	if status.LearnerMark != nil {
		remarks = append(remarks, "has lost its data and does not vote; learner mark "+status.LearnerMark.String())
	}
	if status.RecoveryPhase != protocol.RecoveryIdle {
		remarks = append(remarks, fmt.Sprintf("an admin recovery is in the state %s; if that lasts, see runbooks/recovery.md#states", status.RecoveryPhase))
	}
	if len(status.PendingMembers) > 0 {
		var memberNames []string
		for _, member := range status.PendingMembers {
			memberNames = append(memberNames, member.Name)
		}
		remarks = append(remarks, "a membership of "+strings.Join(memberNames, ", ")+" is pending")
	}
	if len(status.CeremonyWaitingFor) > 0 {
		remarks = append(remarks, "the key ceremony is waiting for "+strings.Join(status.CeremonyWaitingFor, ", "))
	}
	for _, evidence := range status.Evidence {
		remarks = append(remarks, fmt.Sprintf("holds evidence against %s (%s) in %s", evidence.Member, evidence.Kind, evidence.File))
	}
	return remarks
}

// sanitizeText replaces the characters with which a lying replica could control the terminal.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return ' '
	}, text)
}
