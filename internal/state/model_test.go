package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/history"
	"github.com/lomafreight/septet/schema"
)

// The model is written from docs/formats.md, so this test also holds that page to the rules.
func TestRandomHistoriesMatchTheIndependentModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		if testing.Short() && seed%5 != 0 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, random := newServingHarness(t), rand.New(rand.NewPCG(seed, 1))
			hostKeys := []string{"h1", "h2", "h3"}
			for range 150 {
				h.advanceAge(time.Duration(random.IntN(3)*random.IntN(15000)) * time.Millisecond)
				if random.IntN(10) == 0 {
					grant := makeGrant("web-*")
					grant.Networks = []string{fmt.Sprint("10.0.0.0/", 30+random.IntN(2))}
					h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
				}
				batch := []*schema.Request{h.sign(hostKeys[random.IntN(len(hostKeys))], makeIssue(fmt.Sprint("i", random.IntN(4)), ""))}
				for range random.IntN(6) {
					batch = append(batch, h.signRandomRequest(random, hostKeys))
				}
				h.execute(batch...)
			}
			h.requireModelAgrees()
		})
	}
}

func (h *harness) requireModelAgrees() {
	h.Helper()
	_, first, err := New(h.genesis)
	h.requireNoError(err)
	h.requireNoError(history.CheckEntries(append(first.Entries, slices.Concat(h.history...)...)))
}
