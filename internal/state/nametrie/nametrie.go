// Package nametrie defines the leaves of the name trie, which the state machine writes and resolvers read.
//
// Invariants: every value is an encoded Leaf, and a section of a service is one subtree. A reserved
// service's name is not a valid label, so no pattern grants it and no DNS question maps to it.
package nametrie

import (
	"crypto/sha256"
	"fmt"
	"strconv"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

const (
	// ServiceBits is the length of the part of a key that the service name determines.
	ServiceBits = trie.KeyBits / 2
	// SampleSize is the size of the largest service that a resolver holds whole unless it asks for all
	// endpoints. Of a larger one it holds 32.
	SampleSize = 48
)

// The reserved services exist from state version 2 on.
const (
	// RevocationListService has one leaf, with the log index of the latest CRL. A fresh head therefore
	// proves which CRL is current, and every sync announces a new one.
	RevocationListService = "_crl"
	// DualStackService lists, as its instances, the services that exceed SampleSize and have both IPv4 and
	// IPv6 endpoints. The sample of any other service has every address family that the service has.
	DualStackService = "_dual-stack"
)

// Key returns the key of an instance: the first half of SHA-256(service), then the first half of SHA-256(instance).
func Key(name schema.InstanceName) trie.Key {
	return hashName([]byte(name.Service), []byte(name.Instance))
}

func hashName(service, instance []byte) trie.Key {
	key, instanceHash := sha256.Sum256(service), sha256.Sum256(instance)
	copy(key[ServiceBits/8:], instanceHash[:])
	return key
}

// deriveKey returns the key of the leaf with value. A malformed value gets some key, and gives a wrong root.
func deriveKey(value []byte) trie.Key {
	fields, _ := splitFields(value)
	if suffix := fields[suffixField]; len(suffix) >= 2 {
		return computeKey(fields[serviceField], fields[instanceField], fields[addressField], SectionKind(suffix[0]), suffix[2:])
	}
	return hashName(fields[serviceField], fields[instanceField])
}

// ServicePrefix returns the prefix that holds the instances of service.
func ServicePrefix(service string) trie.Prefix {
	return trie.NewPrefix(sha256.Sum256([]byte(service)), ServiceBits)
}

// ListEndpoints returns the endpoints of service in key order. A replica is the service member+schema.ReplicaSuffix.
func ListEndpoints(names trie.Trie, service string) (endpoints []schema.Endpoint) {
	for _, value := range names.Subtree(ServicePrefix(service)).All() {
		var endpoint schema.Endpoint
		if wire.Unmarshal(value, &endpoint) == nil && endpoint.Service == service {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}

// MakeRevocationListEndpoint returns the leaf for the CRL at index, with the decimal index as its address.
func MakeRevocationListEndpoint(index int64) *schema.Endpoint {
	return &schema.Endpoint{InstanceName: schema.InstanceName{Service: RevocationListService}, Address: strconv.FormatInt(index, 10)}
}

// CanListAsDualStack is false only for a relay service that is longer than an instance name. Resolvers read all endpoints of those.
func CanListAsDualStack(service string) bool {
	return len(service) <= schema.MaxLabelLength || schema.HasNamespace(service)
}

// MakeDualStackEndpoint returns the leaf that lists service in DualStackService, by its digest if it is too long.
func MakeDualStackEndpoint(service string) *schema.Endpoint {
	if len(service) > schema.MaxLabelLength {
		digest := sha256.Sum256([]byte(service))
		service = fmt.Sprintf("#%x", digest[:schema.MaxLabelLength/2])
	}
	return &schema.Endpoint{InstanceName: schema.InstanceName{Service: DualStackService, Instance: service}}
}
