package state

import "github.com/lomafreight/septet/schema"

// MaxRSARequestsPerBatch bounds the length of a batch's entries, since each RSA certificate and JWT names its root.
const MaxRSARequestsPerBatch = 128

// UsesRSA reports whether operation counts toward MaxRSARequestsPerBatch.
func UsesRSA(operation schema.Operation) bool {
	issue, isIssue := operation.(*schema.Issue)
	_, isJWT := operation.(*schema.IssueJWT)
	return isIssue && issue.UsesRSA || isJWT
}
