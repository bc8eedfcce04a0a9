// Package redact removes the secrets of URLs and commands from text that is printed or logged.
//
// Invariant: it works on text, since the URL in an error message is often one that does not parse.
package redact

import (
	"regexp"
	"slices"
	"strings"
)

const mask = "xxxxx"

var (
	scheme = regexp.MustCompile(`^.*?\w://`)
	// token matches a quoted string, which may hold spaces, or a word without its final colon.
	token = regexp.MustCompile(`"(?:[^"\\\n]|\\.)*"|\S*[^\s:]`)
	// programArguments matches all that follows the first word, or the name of a variable.
	programArguments = regexp.MustCompile(`(?s)([\s=]).*`)
	// urlOrLogin matches a token that has a scheme, or that begins with USER:PASSWORD@.
	urlOrLogin = regexp.MustCompile(`\w://|^"?[\w.%-]*:\S.*@`)
)

// MaskURL replaces the user information and the query of one URL or address, which may be invalid or lack its scheme.
func MaskURL(url string) string {
	prefix := scheme.FindString(url)
	if strings.ContainsAny(prefix, "@?") { // The match is in the password or the query.
		prefix = ""
	}
	rest, _, hasQuery := strings.Cut(url[len(prefix):], "?")
	if strings.Contains(url[len(prefix)+len(rest):], "@") { // The ? is in the password, or the @ is in the query.
		return prefix + mask
	}
	if index := strings.LastIndex(rest, "@"); index >= 0 {
		rest = mask + rest[index:]
	}
	if hasQuery {
		rest += "?" + mask
	}
	return prefix + rest
}

// MaskCommand returns the program of a command, and a mask for each argument. The first element may be a whole command line.
func MaskCommand(command []string) []string {
	if len(command) == 0 {
		return command
	}
	masked := slices.Repeat([]string{mask}, len(command))
	masked[0] = programArguments.ReplaceAllString(MaskURLs(command[0]), "${1}"+mask)
	return masked
}

// MaskURLs applies MaskURL to each word or quoted string in text that has a scheme or a password.
func MaskURLs(text string) string {
	return token.ReplaceAllStringFunc(text, func(word string) string {
		switch {
		case !urlOrLogin.MatchString(word):
			return word
		case len(word) > 1 && word[0] == '"' && word[len(word)-1] == '"':
			return `"` + MaskURL(word[1:len(word)-1]) + `"`
		default:
			return MaskURL(word)
		}
	})
}
