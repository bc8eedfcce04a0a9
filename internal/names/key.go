package names

import (
	"crypto/sha256"

	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// serviceBits is the length of the part of a key that the service name determines.
const serviceBits = trie.KeyBits / 2

// Key returns the key of an instance in the name trie: the first half of SHA-256(service), then
// the first half of SHA-256(instance). Its value is wire.Marshal of the schema.Endpoint.
func Key(name schema.InstanceName) trie.Key {
	key, instanceHash := sha256.Sum256([]byte(name.Service)), sha256.Sum256([]byte(name.Instance))
	copy(key[serviceBits/8:], instanceHash[:])
	return key
}

// ServicePrefix returns the prefix that holds the instances of service.
func ServicePrefix(service string) trie.Prefix {
	return trie.NewPrefix(sha256.Sum256([]byte(service)), serviceBits)
}

// ListEndpoints returns the endpoints of service in a name trie, in key order. A replica is the
// service member+schema.ReplicaSuffix.
func ListEndpoints(nameTrie trie.Trie, service string) []schema.Endpoint {
	record := &Record{query: Query{Service: service}}
	record.decodeEndpoints(nameTrie.Subtree(ServicePrefix(service)), absentRecord)
	return record.Endpoints
}
