package audit

import (
	"fmt"
	"strings"

	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/schema"
)

// An Event is something that an audit reports. Its JSON form is part of the interface.
type Event interface {
	fmt.Stringer
	// Name is the value of the field "event" in the JSON form.
	Name() string
}

// An Alert is a certificate, a JWT or a registration for a watched service.
type Alert struct{ Record }

// A Gap is a range of entries that were pruned. The state after them rests on a quorum's word.
type Gap struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Progress is reported about once a second during a long replay.
type Progress struct {
	Size             int64 `json:"size"`
	TargetSize       int64 `json:"target_size"`
	EntriesPerSecond int64 `json:"entries_per_second"`
}

// A Warning is a member, source or file that gave no usable head.
type Warning struct {
	Source  string `json:"source"`
	Message string `json:"message"`
}

// Incomplete is a pass that ended with ErrIncomplete.
type Incomplete struct {
	Message string `json:"message"`
}

// Misbehaviour is a finding and the file that proves it.
type Misbehaviour struct {
	evidence.Finding
	Path string `json:"evidence"`
}

// A Summary is the result of a pass that found nothing wrong.
type Summary struct {
	schema.Tree
	Epoch uint64 `json:"epoch"`
	// FirstIndex starts the entries that this and earlier passes have replayed without a gap.
	FirstIndex    int64 `json:"first_index"`
	ReplayedCount int64 `json:"replayed"`
	// AlertCount includes the alerts of the incomplete passes since the previous Summary.
	AlertCount int64 `json:"alerts"`
	// Consistent names the members, sources and files whose heads are prefixes of Tree.
	Consistent []string `json:"consistent"`
}

func (*Alert) Name() string        { return "alert" }
func (*Gap) Name() string          { return "gap" }
func (*Progress) Name() string     { return "progress" }
func (*Warning) Name() string      { return "warning" }
func (*Incomplete) Name() string   { return "incomplete" }
func (*Misbehaviour) Name() string { return "misbehaviour" }
func (*Summary) Name() string      { return "verified" }

func (a *Alert) String() string {
	action := "got a certificate"
	if a.Operation == operationIssueJWT {
		action = fmt.Sprintf("got a JWT with the audiences %q", a.ListAudiences())
	} else if a.Operation != OperationIssue {
		action = "registered " + a.Address
	}
	return fmt.Sprintf("host %s %s for instance %s of %s at %s, index %d", a.Host, action, a.Instance, a.FormatNames(), a.Time.Format(TimeLayout), a.Index)
}

func (g *Gap) String() string {
	return fmt.Sprintf("entries %d to %d are pruned; replay continues from a snapshot that a quorum signed", g.Start, g.End-1)
}

func (p *Progress) String() string {
	return fmt.Sprintf("%d of %d entries (%d%%), %d a second", p.Size, p.TargetSize, 100*p.Size/p.TargetSize, p.EntriesPerSecond)
}

func (w *Warning) String() string { return w.Source + ": " + w.Message }

func (i *Incomplete) String() string { return i.Message }

func (m *Misbehaviour) String() string {
	var names []string
	for _, culprit := range m.Culprits {
		names = append(names, culprit.Name)
	}
	return fmt.Sprintf("%s: %s; signed by [%s]; evidence in %s", m.Kind, m.Summary, strings.Join(names, " "), m.Path)
}

func (s *Summary) String() string {
	return fmt.Sprintf("entries %d to %d (%d new), epoch %d, root %v; consistent with %s",
		s.FirstIndex, s.Size-1, s.ReplayedCount, s.Epoch, s.Root, strings.Join(s.Consistent, ", "))
}
