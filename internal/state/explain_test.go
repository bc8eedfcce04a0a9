package state

import (
	"strings"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestInstanceFactsNameAnAliasThatIsNoLongerGranted(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	readObstacle := func() string {
		facts, err := h.newReader(h.getView).ReadInstance(makeName("a"))
		h.requireNoError(err)
		return facts.Host.Obstacle
	}
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "@wiki")}))
	h.accept(h.startProcess("h1", "agent").signAliased("web-shop", "a", "wiki"))
	requireEqual(t, "obstacle", readObstacle(), "")
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*")}))
	if obstacle := readObstacle(); !strings.Contains(obstacle, "not granted @wiki") {
		t.Errorf("obstacle is %q, expected the alias", obstacle)
	}
}
