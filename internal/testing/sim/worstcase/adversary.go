package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/liar"
)

const (
	replicaCount     = 7
	hostileHostCount = 10
	maxRuleCount     = 6
	// A rule's duration is drawn log-uniformly between these.
	minDuration, maxDuration = 5 * time.Millisecond, 600 * time.Millisecond
)

// requestBehaviours are those of package liar that touch the path of a request.
var requestBehaviours = []string{
	"bad-cosignatures", "bad-shares", "bad-votes", "censor-datacenter", "censor-unwatched", "claim-progress", "discard-requests", "duplicate-requests", "equivocate",
	"false-estimates", "false-refusals", "flood", "forge-receipts", "forge-view-changes", "invalid-batches", "invalid-requests",
	"pad-batches", "replay", "reserve-slots", "reset-progress", "sign-unlogged", "silent", "starve-minority", "withhold-slot",
}

// dutyPeriods divide phaseDuration, so that a shortened run sees whole periods.
var dutyPeriods = []time.Duration{phaseDuration / 8, phaseDuration / 2, phaseDuration}

// An adversary is one point of the search space.
type adversary struct {
	// pair holds the numbers of the liars.
	pair             [2]int
	rules            []rule
	hostileBehaviour string
}

// A rule is one behaviour of package liar with its options. Zero values are omitted.
type rule struct {
	behaviour, victims            string
	delay, activeDuration, period time.Duration
	// actor is 1 or 2 for one liar of the pair.
	actor int
}

func (a adversary) formatFault() string {
	texts := []string{"favour-accomplices"}
	for _, r := range a.rules {
		text := r.behaviour
		if r.delay > 0 {
			text += fmt.Sprint(":for=", r.delay)
		}
		if r.victims != "" {
			text += ":to=" + r.victims
		}
		if r.actor > 0 {
			text += fmt.Sprint(":by=r", a.pair[r.actor-1])
		}
		if r.period > 0 {
			text += fmt.Sprintf(":duty=%v/%v", min(r.activeDuration, r.period), r.period)
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ",")
}

// A generator draws and mutates adversaries.
type generator struct {
	*rand.Rand
	hasHostileHosts bool
}

func drawElement[T any](g generator, elements []T) T { return elements[g.IntN(len(elements))] }

func (g generator) drawChance(denominator int) bool { return g.IntN(denominator) == 0 }

// drawSubset joins 1 to maxCount of elements with "+".
func (g generator) drawSubset(elements []string, maxCount int) string {
	var subset []string
	for _, index := range g.Perm(len(elements))[:1+g.IntN(maxCount)] {
		subset = append(subset, elements[index])
	}
	slices.Sort(subset)
	return strings.Join(subset, "+")
}

func (g generator) drawDuration(minimum, maximum time.Duration) time.Duration {
	drawn := time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), g.Float64()))
	return max(time.Millisecond, drawn.Round(time.Millisecond))
}

// drawPair favours the first leader and its successor.
func (g generator) drawPair() [2]int {
	order := g.Perm(replicaCount)
	return drawElement(g, [][2]int{{1, 2}, {1, 2 + g.IntN(replicaCount-1)}, {1 + min(order[0], order[1]), 1 + max(order[0], order[1])}})
}

func (g generator) drawVictims() string {
	if !g.drawChance(3) {
		return ""
	}
	return g.drawSubset([]string{"r1", "r2", "r3", "r4", "r5", "r6", "r7"}, 4)
}

func (g generator) drawRule() rule {
	r, kinds := rule{victims: g.drawVictims(), actor: max(0, g.IntN(8)-5)}, g.drawSubset(liar.ListMessageKinds(), 5)
	if g.drawChance(8) {
		kinds = "all"
	}
	if g.drawChance(3) {
		r.activeDuration, r.period = g.drawDuration(4*minDuration, maxDuration), drawElement(g, dutyPeriods)
	}
	r.behaviour = drawElement(g, []string{"delay=" + kinds, "drop=" + kinds, drawElement(g, requestBehaviours)})
	if strings.HasPrefix(r.behaviour, "delay=") && (r.period == 0 || g.drawChance(2)) {
		r.delay = g.drawDuration(minDuration, maxDuration)
	}
	return r
}

func (g generator) drawAdversary() adversary {
	a := adversary{pair: g.drawPair()}
	for range 2 + g.IntN(3) {
		a.rules = append(a.rules, g.drawRule())
	}
	if g.hasHostileHosts {
		a.hostileBehaviour = drawElement(g, fleet.ListHostileBehaviours())
	}
	return a
}

// mutateAdversary returns a with one change, which may be a rule of donor.
func (g generator) mutateAdversary(a, donor adversary) adversary {
	a.rules = slices.Clone(a.rules)
	index := g.IntN(len(a.rules))
	scaleDurations := func() {
		for _, duration := range []*time.Duration{&a.rules[index].delay, &a.rules[index].activeDuration} {
			if *duration > 0 {
				*duration = g.drawDuration(*duration/2, *duration*2)
			}
		}
	}
	drawElement(g, []func(){
		scaleDurations, scaleDurations, scaleDurations,
		func() { a.pair = g.drawPair() },
		func() { a.hostileBehaviour = donor.hostileBehaviour },
		func() { a.rules[index].victims = g.drawVictims() },
		func() { a.rules[index] = g.drawRule() },
		func() { a.rules = append(a.rules, g.drawRule()) },
		func() { a.rules = append(a.rules, drawElement(g, donor.rules)) },
	})()
	if len(a.rules) > maxRuleCount || len(a.rules) > 1 && g.drawChance(8) {
		a.rules = slices.Delete(a.rules, index, index+1)
	}
	return a
}
