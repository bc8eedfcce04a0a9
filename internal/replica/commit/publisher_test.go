package commit_test

import (
	"testing"

	"github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
)

func TestPublishedHeadOfAnotherBranchIsNotServed(t *testing.T) {
	f := newFixture(t)
	f.committer.AddBatches(f.ReplaySource())
	f.committer.LearnHead(f.next)
	var publisher commit.Publisher
	publisher.Init(commit.PublisherConfig{Env: f.Env, Peers: &f.Peers, Committer: &f.committer}, f.Stored)
	for _, head := range []*schema.Head{envtest.NewReplica(t).CommitEnrolment("another-host"), f.next} {
		publisher.ReceivePublished(2, head)
		publisher.AdoptFromPeers()
	}
	if head := publisher.GetHead(); head != f.next {
		t.Errorf("checkpoint has tree %v, expected %v", head.Tree, f.next.Tree)
	}
}
