package jwt

import (
	"crypto"
	"encoding/json"
	"net/http"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// The paths below an issuer URL.
const discoveryPath, keySetPath = "/.well-known/openid-configuration", "/keys"

// ListPublicKeys returns the JWT keys of bundle by their "kid".
func ListPublicKeys(bundle *verify.Bundle) map[string]crypto.PublicKey {
	keys := map[string]crypto.PublicKey{}
	for _, key := range bundle.JWTKeys {
		keys[schema.FormatJWTKeyID(key.Modulus)] = thresholdrsa.MakeRSAKey(key.Modulus)
	}
	return keys
}

// EncodeKeySet returns the JWT keys of bundle as a JWK Set, which may be empty. The keys have the use "sig" of RFC 7517,
// since libraries that do not know SPIFFE ignore a key with the use "jwt-svid".
func EncodeKeySet(bundle *verify.Bundle) []byte {
	set := jose.JSONWebKeySet{Keys: []jose.JSONWebKey{}}
	for _, key := range bundle.JWTKeys {
		set.Keys = append(set.Keys, jose.JSONWebKey{Key: thresholdrsa.MakeRSAKey(key.Modulus), KeyID: schema.FormatJWTKeyID(key.Modulus), Algorithm: string(jose.RS256), Use: "sig"})
	}
	encoded, _ := json.Marshal(set) // It fails only for another type of key.
	return encoded
}

// NewDiscoveryHandler serves the OpenID Connect discovery document and the key set, below any path. GetBundle returns nil while it has none.
func NewDiscoveryHandler(getBundle func() *verify.Bundle) http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /", func(response http.ResponseWriter, request *http.Request) {
		var body []byte
		switch bundle, path := getBundle(), request.URL.Path; {
		case !strings.HasSuffix(path, discoveryPath) && !strings.HasSuffix(path, keySetPath):
			http.NotFound(response, request)
			return
		case bundle == nil:
			http.Error(response, "no replica has supplied the JWT keys", http.StatusServiceUnavailable)
			return
		case strings.HasSuffix(path, keySetPath):
			body = EncodeKeySet(bundle)
		case len(bundle.JWTKeys) == 0:
			http.Error(response, "the cluster has no JWT key", http.StatusNotFound)
			return
		default:
			body = encodeDiscoveryDocument(bundle)
		}
		response.Header().Set("Content-Type", "application/json")
		response.Header().Set("Cache-Control", "max-age=60")
		_, _ = response.Write(body) // It fails only if the caller has disconnected.
	})
	return routes
}

// encodeDiscoveryDocument names the issuer of the active key, or else of the first.
func encodeDiscoveryDocument(bundle *verify.Bundle) []byte {
	issuerURL := bundle.JWTKeys[0].IssuerURL
	if active := bundle.FindActiveJWTKey(); active != nil {
		issuerURL = active.IssuerURL
	}
	encoded, _ := json.Marshal(map[string]any{ // Strings always encode.
		"issuer": issuerURL, "jwks_uri": issuerURL + keySetPath, "authorization_endpoint": "", "response_types_supported": []string{"id_token"},
		"subject_types_supported": []string{"public"}, "id_token_signing_alg_values_supported": []string{string(jose.RS256)},
	})
	return encoded
}
