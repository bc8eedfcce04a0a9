// Package join enrols a pod with the token in a Secret, and keeps its host key there.
//
// The Secret has the key "token", and for each host NAME.key and, once that is enrolled, NAME.toml.
//
// Invariants: a host key is stored before it is enrolled, and is never replaced. Pods that join at once under one name
// get the same key.
package join

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	corev1client "k8s.io/client-go/kubernetes/typed/core/v1"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

const (
	tokenKey       = "token"
	keyFileName    = "host.key"
	attemptTimeout = 30 * time.Second
	// The agent's listeners, on every address of the pod.
	dnsListen, statusListen = ":7753", ":7754"
)

// Config configures Run.
type Config struct {
	Secrets              corev1client.SecretInterface
	SecretName           string
	HostName, Datacenter string
	// ConfigPath is the host configuration to write. The key and the state directory are beside it.
	ConfigPath string
	Logger     *slog.Logger
}

// Run enrols the host unless it is enrolled, and writes its files. It waits for the Septet cluster until ctx ends.
func Run(ctx context.Context, c Config) error {
	if err := errors.Join(schema.ValidateLabel("host name", c.HostName), schema.ValidateLabel("datacenter", c.Datacenter)); err != nil {
		return err
	}
	var token *blocking.Token
	secret, err := c.updateSecret(ctx, c.HostName+".key", func(secret *corev1.Secret, stored []byte) (_ []byte, err error) {
		if token, err = blocking.ParseToken(string(secret.Data[tokenKey])); err != nil || stored != nil {
			return stored, err
		}
		return config.EncodePrivateKey(blocking.GenerateSigningKey())
	})
	if err != nil {
		return err
	}
	stored := secret.Data[c.HostName+".toml"]
	host, key, err := c.writeFiles(token, secret.Data[c.HostName+".key"], stored)
	if err != nil {
		return err
	}
	if err := c.contactCluster(ctx, host, key, token, stored != nil); err != nil {
		return err
	}
	host.HostKeyFile, host.StateDirectory = keyFileName, config.DefaultHost().StateDirectory // LoadHost has made them absolute.
	encoded, err := host.Encode()
	if err != nil {
		return err
	}
	_, err = c.updateSecret(ctx, c.HostName+".toml", func(latest *corev1.Secret, _ []byte) ([]byte, error) {
		if latest.UID != secret.UID {
			return nil, errors.New("it has been replaced during the enrolment")
		}
		return encoded, nil
	})
	return cmp.Or(err, disk.WritePath(c.ConfigPath, encoded, 0o644))
}

// updateSecret sets the value of dataKey to the result of compute, whose stored is nil if there is none.
func (c *Config) updateSecret(ctx context.Context, dataKey string, compute func(secret *corev1.Secret, stored []byte) ([]byte, error)) (*corev1.Secret, error) {
	for {
		var value []byte
		secret, err := c.Secrets.Get(ctx, c.SecretName, metav1.GetOptions{})
		if err == nil {
			value, err = compute(secret, secret.Data[dataKey])
		}
		if err == nil && !bytes.Equal(value, secret.Data[dataKey]) {
			secret.Data[dataKey] = value
			secret, err = c.Secrets.Update(ctx, secret, metav1.UpdateOptions{})
		}
		if err == nil {
			return secret, nil
		}
		if !apierrors.IsConflict(err) { // After a conflict, another pod has made progress.
			return nil, fmt.Errorf("secret %s: %w", c.SecretName, err)
		}
	}
}

// writeFiles writes the stored configuration, or a new one, and returns it with the token's replicas added.
func (c *Config) writeFiles(token *blocking.Token, encodedKey, encodedHost []byte) (host *config.Host, key ed25519.PrivateKey, err error) {
	if encodedHost == nil {
		initial := config.DefaultHost()
		initial.GenesisHash, initial.Replicas, initial.Datacenter, initial.HostKeyFile = token.GenesisHash, token.Replicas, c.Datacenter, keyFileName
		initial.Agent.DNSListen, initial.Agent.StatusListen = dnsListen, statusListen
		if encodedHost, err = initial.Encode(); err != nil {
			return nil, nil, err
		}
	}
	keyPath := filepath.Join(filepath.Dir(c.ConfigPath), keyFileName)
	if present, err := os.ReadFile(keyPath); err == nil && !bytes.Equal(present, encodedKey) {
		return nil, nil, fmt.Errorf("%s is not the key in secret %s, and is not overwritten; delete the pod", keyPath, c.SecretName)
	}
	if err := cmp.Or(disk.WritePath(keyPath, encodedKey, 0o600), disk.WritePath(c.ConfigPath, encodedHost, 0o644)); err != nil {
		return nil, nil, err
	}
	if host, err = config.LoadHost(c.ConfigPath); err != nil {
		return nil, nil, err
	}
	if host.GenesisHash != token.GenesisHash || host.Datacenter != c.Datacenter {
		return nil, nil, fmt.Errorf("host %s has joined genesis %s in datacenter %s, but the token is for %s and the datacenter is %s",
			c.HostName, host.GenesisHash, host.Datacenter, token.GenesisHash, c.Datacenter)
	}
	host.Replicas = slices.Compact(slices.Sorted(slices.Values(slices.Concat(host.Replicas, token.Replicas))))
	key, err = config.LoadPrivateKey(keyPath)
	return host, key, errors.Join(err, os.MkdirAll(host.StateDirectory, 0o700))
}

// contactCluster leaves a state file with a head that extends the token's, and sets host.Replicas to the present members.
func (c *Config) contactCluster(ctx context.Context, host *config.Host, key ed25519.PrivateKey, token *blocking.Token, isEnrolled bool) error {
	client, err := blocking.NewForController(clientconfig.Build(host, key), "")
	if err != nil {
		return err
	}
	defer client.Close()
	attempt := func() error {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		if !isEnrolled {
			_, err := client.Enroll(ctx, token, c.HostName)
			return err
		}
		err := blocking.AwaitError(ctx, client, func(scope *sched.Scope, done func(error)) {
			client.Core().Reader.CheckPinnedTree(scope, token.Tree, done)
		})
		if client.IsHostKeyDenied(ctx) {
			return fmt.Errorf("its enrolment has ended; delete the keys %[1]s.key and %[1]s.toml of secret %[2]s, put a new token in it, and replace the pod", c.HostName, c.SecretName)
		}
		return err
	}
	// A pod that exited would be restarted with a backoff of up to 5 minutes.
	for err = attempt(); peers.IsUnavailable(err) && submit.FindRejection(err) == nil && ctx.Err() == nil; err = attempt() {
		c.Logger.Warn("the Septet cluster is unavailable", "error", err)
	}
	if err != nil {
		return fmt.Errorf("join as host %s: %w", c.HostName, err)
	}
	host.Replicas = blocking.NewToken(nil, client.Chain(), token.Tree).Replicas
	return nil
}
