package liar

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A rule is a parsed element of Plan.Behaviours.
type rule struct {
	*behaviour
	text string
	// victims and actors are member names. Empty lists match every member.
	victims, actors []string
	delay           time.Duration
	// Unless period is 0, the rule applies for the first activeDuration of each period of the wall clock.
	activeDuration, period time.Duration
}

// DescribeRules returns the manual of what Plan.Behaviours accepts beyond ListBehaviours.
func DescribeRules() (text string) {
	for _, group := range []map[string]*behaviour{auxiliaryBehaviours, batchOrderBehaviours, recoveryBehaviours} {
		for _, name := range slices.Sorted(maps.Keys(group)) {
			text += fmt.Sprintf("  %-21s %s\n", name, group[name].summary)
		}
	}
	return text + `  drop=KINDS            withhold those messages
  delay=KINDS           send them late by the option "for", or else when the active part of "duty" ends
  largest=TYPE          send the longest and the densest messages of a Go type, such as peermsg.Entries

KINDS are joined by "+": all, or some of
  ` + strings.Join(ListMessageKinds(), " ") + `

Options follow any behaviour, as in delay=proposals+votes:for=15ms:to=r5+r7:duty=200ms/2s
  :to=NAMES             affect only the messages to and from these members
  :by=NAMES             apply only on these liars
  :duty=ACTIVE/PERIOD   apply for the first ACTIVE of each PERIOD of the wall clock`
}

func parseRules(texts []string) (rules []*rule, _ error) {
	for _, text := range texts {
		parsed, err := parseRule(text)
		if err != nil {
			return nil, fmt.Errorf("behaviour %q: %w", text, err)
		}
		rules = append(rules, parsed)
	}
	return rules, nil
}

func parseRule(text string) (_ *rule, err error) {
	fields, r := strings.Split(text, ":"), &rule{text: text}
	for _, option := range fields[1:] {
		if err := r.parseOption(option); err != nil {
			return nil, err
		}
	}
	switch action, kinds, _ := strings.Cut(fields[0], "="); {
	case action != "delay" && r.delay != 0:
		return nil, errors.New(`only delay=KINDS takes the option "for"`)
	case action == "delay" && r.delay <= 0 && r.period == 0:
		return nil, errors.New(`expected a positive option "for", or "duty"`)
	case action == "delay" || action == "drop":
		r.behaviour, err = r.buildFilter(strings.Split(kinds, "+"), action == "drop")
	case action == "largest":
		r.behaviour, err = newLargestMessages(kinds)
	case behaviours[fields[0]] != nil:
		r.behaviour = behaviours[fields[0]]
	case auxiliaryBehaviours[fields[0]] != nil:
		r.behaviour = auxiliaryBehaviours[fields[0]]
	case batchOrderBehaviours[fields[0]] != nil:
		r.behaviour = batchOrderBehaviours[fields[0]]
	case recoveryBehaviours[fields[0]] != nil:
		r.behaviour = recoveryBehaviours[fields[0]]
	default:
		err = fmt.Errorf("name is unknown, expected drop=KINDS, delay=KINDS, largest=TYPE or one of %v", ListBehaviours())
	}
	return r, err
}

func (r *rule) parseOption(option string) (err error) {
	switch key, value, _ := strings.Cut(option, "="); key {
	case "to":
		r.victims = strings.Split(value, "+")
	case "by":
		r.actors = strings.Split(value, "+")
	case "for":
		r.delay, err = time.ParseDuration(value)
	case "duty":
		activeText, periodText, _ := strings.Cut(value, "/")
		r.activeDuration, _ = time.ParseDuration(activeText) // An error leaves 0.
		r.period, _ = time.ParseDuration(periodText)
		if r.activeDuration <= 0 || r.activeDuration > r.period {
			err = fmt.Errorf("duty is %q, expected two positive durations in ascending order, such as 200ms/2s", value)
		}
	default:
		err = fmt.Errorf("option %q is unknown, expected for, to, by or duty", key)
	}
	return err
}

// getRemainingDuty returns the time until the active part of the period ends. It requires a period.
func (r *rule) getRemainingDuty(l *Liar) time.Duration {
	return r.activeDuration - time.Duration(l.config.Scheduler.WallTime().UnixNano())%r.period
}

// isActive reports whether the rule applies now to peer, which is 0 for a client or a tick.
func (r *rule) isActive(l *Liar, peer schema.MemberID) bool {
	if r.period > 0 && r.getRemainingDuty(l) <= 0 || len(r.actors) > 0 && !slices.Contains(r.actors, l.config.Name) {
		return false
	}
	if len(r.victims) == 0 || peer == 0 {
		return true
	}
	member := l.getMembership().ByID(peer)
	return member != nil && slices.Contains(r.victims, member.Name)
}
