package health

import (
	"encoding/json"
	"slices"
	"strings"
)

// Impairments is a set of reasons why a member adds nothing to the margin. Its JSON is a list of names.
type Impairments uint16

// The impairments. An observer determines the first three and WrongAddress. A member reports the others itself, and Unconfirmed too.
const (
	Unreachable Impairments = 1 << iota
	Unconfirmed
	Disconnected
	CannotVote
	CannotAttest
	LacksShares
	LacksCertificate
	Lagging
	CannotWrite
	CannotRestart
	LacksLog
	WrongClock
	WrongAddress
	// unknown stands for every name of a later version.
	unknown

	// All holds every impairment that a replica of this version reports.
	All = (unknown - 1) &^ WrongAddress
	// latentImpairments do not keep a member from serving now.
	latentImpairments = Unconfirmed | Disconnected | CannotRestart | LacksLog | WrongAddress
)

type definition struct{ name, description string }

// definitions is indexed by bit number.
var definitions = []definition{
	{"unreachable", "does not answer"},
	{"unconfirmed", "is not heard to vote on the normal channel"},
	{"disconnected", "cannot reach some of the healthy members"},
	{"cannot_vote", "does not vote"},
	{"cannot_attest", "does not attest freshness"},
	{"lacks_shares", "holds no shares of the CA key"},
	{"lacks_certificate", "has no valid transport certificate"},
	{"lagging", "is behind the committed head"},
	{"cannot_write", "cannot write to its disk"},
	{"cannot_restart", "would lose data in a restart"},
	{"lacks_log", "lacks part of the retained log"},
	{"wrong_clock", "has a clock that differs from the other members'"},
	{"wrong_address", "does not answer at its logged address"},
	{"unknown", "reports an impairment that this version does not know"},
}

// If returns i if condition holds, and otherwise the empty set.
func (i Impairments) If(condition bool) Impairments {
	if condition {
		return i
	}
	return 0
}

// ListNames returns the identifiers that JSON and metrics use.
func (i Impairments) ListNames() []string {
	return i.listTexts(func(d definition) string { return d.name })
}

// String returns a predicate that follows the member's name.
func (i Impairments) String() string {
	return strings.Join(i.listTexts(func(d definition) string { return d.description }), ", ")
}

func (i Impairments) listTexts(getText func(definition) string) []string {
	texts := []string{}
	for bit, d := range definitions {
		if i&(1<<bit) != 0 {
			texts = append(texts, getText(d))
		}
	}
	return texts
}

// MarshalJSON implements json.Marshaler.
func (i Impairments) MarshalJSON() ([]byte, error) { return json.Marshal(i.ListNames()) }

// UnmarshalJSON implements json.Unmarshaler.
func (i *Impairments) UnmarshalJSON(data []byte) error {
	var names []string
	err := json.Unmarshal(data, &names)
	*i = 0
	for _, name := range names {
		if bit := slices.IndexFunc(definitions, func(d definition) bool { return d.name == name }); bit >= 0 {
			*i |= 1 << bit
		} else {
			*i |= unknown
		}
	}
	return err
}
