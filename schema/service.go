package schema

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/invalid"
)

// A service is a label, or from state version 4 on <label>.<namespace>. See journal/namespaces.md.

// MaxServiceLength bounds a service with its namespace, and a pattern.
const MaxServiceLength = 2*MaxLabelLength + 1

// The labels below the domain that hold the DNS names of services without and with a namespace.
const (
	ServiceZone   = "svc"
	NamespaceZone = "ns"
)

// JoinService returns the service with label in namespace, which may be empty.
func JoinService(label, namespace string) string {
	if namespace == "" {
		return label
	}
	return label + "." + namespace
}

// SplitService is the inverse of JoinService, also for a pattern. The services of replicas and relays have no namespace.
func SplitService(service string) (label, namespace string) {
	label, namespace, _ = strings.Cut(service, ".")
	if namespace == "" || namespace == ReplicaSuffix[1:] || label == RelayGrant {
		return service, ""
	}
	return label, namespace
}

// HasNamespace reports whether a service or a pattern names a namespace.
func HasNamespace(service string) bool {
	_, namespace := SplitService(service)
	return namespace != ""
}

// ValidateService reports whether service is a label, with or without a namespace.
func ValidateService(service string) error {
	label, namespace, hasNamespace := strings.Cut(service, ".")
	if !hasNamespace || strings.Contains(namespace, ".") {
		return ValidateLabel("service name", service)
	}
	return cmp.Or(ValidateLabel("service name", label), ValidateNamespace(namespace))
}

// ValidateNamespace reports whether namespace is a label that has no other meaning after a service name.
func ValidateNamespace(namespace string) error {
	if namespace == ServiceZone || namespace == ReplicaSuffix[1:] {
		return invalid.Errorf("namespace %q is reserved", namespace)
	}
	return ValidateLabel("namespace", namespace)
}

// ValidateServicePattern reports whether pattern is a service in which the label, the namespace or both may be a prefix followed by "*".
func ValidateServicePattern(pattern string) error {
	example := strings.Replace(pattern, "*.", "a.", 1)
	if prefix, isPrefix := strings.CutSuffix(example, "*"); isPrefix {
		example = prefix + "a"
	}
	if ValidateService(example) != nil {
		return invalid.Errorf("service pattern %q is invalid, expected NAME or NAME.NAMESPACE, each a DNS label or a prefix of one followed by *; the namespaces %s and %s are reserved",
			pattern, ServiceZone, ReplicaSuffix[1:])
	}
	return nil
}

// MatchesService reports whether one of patterns matches service, or every service that it matches if it is a pattern too.
// The pattern "*" matches all services. Any other without a namespace matches none that has one.
func MatchesService(patterns []string, service string) bool {
	label, namespace := SplitService(service)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		patternLabel, patternNamespace := SplitService(pattern)
		return pattern == "*" || (patternNamespace == "") == (namespace == "") && matchesLabel(patternLabel, label) && matchesLabel(patternNamespace, namespace)
	})
}

func matchesLabel(pattern, label string) bool {
	prefix, isPrefix := strings.CutSuffix(pattern, "*")
	return pattern == label || isPrefix && strings.HasPrefix(label, prefix)
}
