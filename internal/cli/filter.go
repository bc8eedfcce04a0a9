package cli

import (
	"regexp"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

var (
	labelFilter         = regexp.MustCompile(`^[a-z0-9-]*\*?$`)
	serviceFilter       = regexp.MustCompile(`^(@?[a-z0-9-]*|_[a-z0-9.-]*|[a-z0-9-]*\*?\.[a-z0-9-]*)\*?$`)
	tokenFilter         = regexp.MustCompile(`^([0-9a-f]{64}|[0-9a-f]{0,64}\*)$`)
	addressPrefixFilter = regexp.MustCompile(`^[][0-9a-f.:]*\*$`)
)

// normalizeFilter returns the pattern of a list's flag as the state spells its values. It refuses one that no value can match.
func normalizeFilter(flag, text string) (string, error) {
	pattern, format, expected := config.NormalizeName(text), labelFilter, "one name"
	switch flag {
	case "service":
		format = serviceFilter
	case "token":
		format, expected = tokenFilter, "a public key of 64 hexadecimal digits"
	case "address":
		format, expected = addressPrefixFilter, "IP:PORT"
		if address, err := config.NormalizeServiceAddress(pattern); err == nil {
			return address, nil
		}
		if host, isAnyPort := strings.CutSuffix(pattern, ":*"); isAnyPort {
			if address, err := config.NormalizeServiceAddress(host + ":1"); err == nil {
				return strings.TrimSuffix(address, "1") + "*", nil
			}
		}
	}
	if !format.MatchString(pattern) {
		return "", invalidInputf("--%s is %q, expected %s, or a prefix of one followed by *", flag, text, expected)
	}
	return pattern, nil
}

// matchesPrefixPattern reports whether one of values is pattern, or starts with what precedes its final *.
func matchesPrefixPattern(values []string, pattern string) bool {
	prefix, isPrefix := strings.CutSuffix(pattern, "*")
	return slices.ContainsFunc(values, func(value string) bool { return value == pattern || isPrefix && strings.HasPrefix(value, prefix) })
}

// matchesPattern is for services. It also lets a value be a pattern, so that a service finds the grants or scopes that cover it.
// The scope * covers aliases and relays, which no pattern of a grant does.
func matchesPattern(values []string, pattern string, areScopes bool) bool {
	isCoverable := areScopes || !strings.HasPrefix(pattern, schema.AliasPrefix) && !schema.IsSpecialGrant(pattern)
	return isCoverable && schema.MatchesService(values, pattern) || slices.ContainsFunc(values, func(value string) bool { return schema.MatchesService([]string{pattern}, value) })
}
