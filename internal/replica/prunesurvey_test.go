package replica

import (
	"testing"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// buildSurveyReplies returns the replies of the members of chain, of which the first have pruned up to firstIndexes.
func buildSurveyReplies(chain *verify.Chain, firstIndexes ...int64) []surveyReply {
	replies := make([]surveyReply, len(chain.Latest().Members))
	for i, firstIndex := range firstIndexes {
		replies[i] = surveyReply{key: chain.Latest().Members[i].SigningKey, links: chain.LinksFrom(0)}
		replies[i].status.FirstIndex, replies[i].status.Generation = firstIndex, chain.Generation()
	}
	return replies
}

func TestPruneSurveyNeedsTheWordOfACorrectMember(t *testing.T) {
	log := verifytest.NewLog(7)
	survey := pruneSurvey{ownChain: log.Chain, chain: log.Chain}
	requireIndex := func(situation string, replies []surveyReply, expected int64) {
		t.Helper()
		survey.mergeLinks(replies)
		if actual := survey.findCommonFirstIndex(replies); actual != expected {
			t.Errorf("%s: the index is %d, expected %d", situation, actual, expected)
		}
	}
	requireIndex("two liars", buildSurveyReplies(log.Chain, 9000, 9000), 0)
	requireIndex("two liars and a correct member", buildSurveyReplies(log.Chain, 9000, 9000, 512), 512)

	impersonated := buildSurveyReplies(log.Chain, 9000, 9000, 9000)
	impersonated[2].key = impersonated[0].key
	requireIndex("a liar at the address of another member", impersonated, 0)

	for id := range schema.MemberID(3) {
		log.RotateKey(id + 1)
	}
	requireIndex("rotated keys", buildSurveyReplies(log.Chain, 512, 512, 512), 512)

	log.Commit()
	plan := log.PlanRecovery(log.Size() + 10)
	log.ApplyRecovery(plan)
	requireIndex("a later recovery", buildSurveyReplies(log.Chain, 9000, 9000, 9000), plan.Kept.Size)
}
