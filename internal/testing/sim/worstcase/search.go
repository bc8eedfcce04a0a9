package main

import (
	"cmp"
	"slices"
	"time"
)

const (
	// survivorCount is the number of adversaries that a search keeps and reports.
	survivorCount = 10
	// maxRelativeCount bounds the survivors with one ancestor, so that they differ.
	maxRelativeCount = 2
	// The first generation is random, and as large as initialGenerationFactor later ones.
	initialGenerationFactor = 3
)

// The targets, against which the three figures are compared with each other.
const (
	targetP99   = 150 * time.Millisecond
	targetP999  = 400 * time.Millisecond
	targetStall = 300 * time.Millisecond
)

// A candidate is a measured adversary.
type candidate struct {
	adversary
	measurement
	// ancestor identifies the random adversary that it descends from.
	ancestor int
}

// A metric is what a search maximizes.
type metric func(measurement) float64

var metrics = map[string]metric{
	"p99": func(m measurement) float64 { return float64(m.P99) },
	// The largest ratio of a figure to its target.
	"any": func(m measurement) float64 {
		return max(float64(m.P99)/float64(targetP99), float64(m.P999)/float64(targetP999), float64(m.Stall)/float64(targetStall))
	},
}

// A measureFunc returns the measurement of each line of a case file.
type measureFunc func(lines []string) ([]measurement, error)

// searchAdversaries is an evolutionary search. It returns the worst adversaries, worst first.
func searchAdversaries(g generator, generationCount, generationSize int, measure measureFunc, getScore metric) (survivors []candidate, _ error) {
	isTried := map[string]bool{}
	for generation := range generationCount {
		var children []candidate
		for len(children) < generationSize || generation == 0 && len(children) < initialGenerationFactor*generationSize {
			child := candidate{adversary: g.drawAdversary(), ancestor: len(isTried)}
			if generation > 0 && !g.drawChance(6) {
				child = drawElement(g, survivors[:1+g.IntN(len(survivors))])
				child.adversary = g.mutateAdversary(child.adversary, drawElement(g, survivors).adversary)
			}
			line := formatCase("", child.adversary)
			if !isTried[line] {
				isTried[line], children = true, append(children, child)
			}
		}
		if err := rankCandidates(children, measure, getScore); err != nil {
			return nil, err
		}
		survivors = selectSurvivors(append(survivors, children...), getScore)
	}
	return survivors, nil
}

// rankCandidates measures candidates and sorts them, worst first.
func rankCandidates(candidates []candidate, measure measureFunc, getScore metric) error {
	lines := make([]string, len(candidates))
	for i, c := range candidates {
		lines[i] = formatCase("", c.adversary)
	}
	measurements, err := measure(lines)
	if err != nil {
		return err
	}
	for i := range candidates {
		candidates[i].measurement = measurements[i]
	}
	sortCandidates(candidates, getScore)
	return nil
}

func sortCandidates(candidates []candidate, getScore metric) {
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(getScore(b.measurement), getScore(a.measurement)) })
}

func selectSurvivors(candidates []candidate, getScore metric) []candidate {
	sortCandidates(candidates, getScore)
	relativeCounts := map[int]int{}
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool {
		relativeCounts[c.ancestor]++
		return relativeCounts[c.ancestor] > maxRelativeCount
	})
	return candidates[:min(len(candidates), survivorCount)]
}
