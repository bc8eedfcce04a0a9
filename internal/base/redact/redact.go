// Package redact removes the secrets of URLs from text that is printed or logged.
//
// Invariant: it works on text, since the URL in an error message is often one that does not parse.
package redact

import "regexp"

var (
	// A password may hold any character, so the match extends to the last @ of a quoted string or a word.
	quotedUserInfo = regexp.MustCompile(`("\w+://)(?:[^"\\]|\\.)*@`)
	userInfo       = regexp.MustCompile(`(://)\S*@`)
	query          = regexp.MustCompile(`(://[^\s"?]*\?)[^\s"]*[^\s":]`)
)

// MaskURLs replaces the user information and the query of each URL in text.
func MaskURLs(text string) string {
	text = quotedUserInfo.ReplaceAllString(text, "${1}xxxxx@")
	return query.ReplaceAllString(userInfo.ReplaceAllString(text, "${1}xxxxx@"), "${1}xxxxx")
}
