package acme

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"net/http"
	"slices"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/schema"
)

const (
	accountFileVersion = 1
	// maxAccountCount bounds the accounts of a binding. A new one evicts the least recently used,
	// so a container that registers at every start is never locked out.
	maxAccountCount = 64
	// New orders and changes to accounts share this limit, so that one workload can use up neither
	// the host's operation rate nor its disk.
	changesPerSecond, changeBurst = 1, 32
)

// A binding is one instance's MAC key, with the accounts that it has bound and their orders.
type binding struct {
	name schema.InstanceName
	key  []byte
	// An order may have any of dnsNames, and must have renewalName.
	dnsNames    []string
	renewalName string
	directory   disk.FS
	diskGuard   *diskGuard
	limiter     *rate.Limiter

	// accounts has the least recently used first, and orders the oldest.
	accounts []*account
	orders   []*order
	// hasUnstoredUse is set while accounts is in another sequence than in the file.
	hasUnstoredUse bool
}

// An accountFile is the stored form of a binding's accounts.
type accountFile struct {
	// KeyHash identifies the binding key.
	KeyHash  schema.Hash
	Accounts []*account
}

func (f *accountFile) Wire(c *wire.Codec) {
	c.Version(accountFileVersion)
	c.Fixed(f.KeyHash[:])
	wire.Slice(c, &f.Accounts, maxAccountCount, func(c *wire.Codec, element **account) {
		if c.Decoding() {
			*element = new(account)
		}
		(*element).Wire(c)
	})
}

func hashBindingKey(key []byte) schema.Hash {
	return sha256.Sum256(append([]byte("septet acme binding key\x00"), key...))
}

// loadBinding sets an undecodable file aside instead of failing, since clients can register again
// and the agent's other instances must keep renewing. It runs as an operation of guard.
func loadBinding(config *Config, guard *diskGuard, name schema.InstanceName, key []byte) (*binding, error) {
	serviceDNSName := schema.ServiceDNSName(config.Genesis.Domain, name.Service)
	renewalName := serviceDNSName
	if pki.NewProfile(config.Genesis).HasBareCommonName(name.Service) {
		renewalName = name.Service
	}
	directory, err := config.OpenAccountDirectory()
	if err != nil {
		return nil, err
	}
	b := &binding{
		name: name, key: key, renewalName: renewalName, directory: directory, diskGuard: guard, limiter: rate.NewLimiter(changesPerSecond, changeBurst),
		dnsNames: normalizeNames([]string{renewalName, serviceDNSName, schema.InstanceDNSName(config.Genesis.Domain, name)}),
	}
	data, err := b.directory.ReadFile(b.getFileName())
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	} else if err != nil {
		return nil, err
	}
	var file accountFile
	if err := wire.Unmarshal(data, &file); err != nil {
		config.Logger.Error("cannot decode the ACME accounts; clients must register again", "file", b.getFileName(), "error", err)
		return b, b.directory.Rename(b.getFileName(), b.getFileName()+".invalid")
	}
	if file.KeyHash != hashBindingKey(key) {
		config.Logger.Info("the binding key has changed; deleting its ACME accounts", "instance", name.String())
		return b, b.prepareWrite(nil)()
	}
	b.accounts = file.Accounts
	return b, nil
}

func (b *binding) getFileName() string { return FormatKeyID(b.name) + ".accounts" }

func (b *binding) findAccount(matches func(*account) bool) *account {
	if index := slices.IndexFunc(b.accounts, matches); index >= 0 {
		return b.accounts[index]
	}
	return nil
}

func (b *binding) listAccountsExcept(id string) []*account {
	return slices.DeleteFunc(slices.Clone(b.accounts), func(a *account) bool { return a.ID == id })
}

func (b *binding) markAccountUsed(used *account) {
	b.hasUnstoredUse = b.hasUnstoredUse || b.accounts[len(b.accounts)-1] != used
	b.accounts = append(b.listAccountsExcept(used.ID), used)
}

// putAccount durably adds changed, or replaces the account with its ID. If the client of r disconnects first, nothing changes.
func (b *binding) putAccount(r *request, changed *account) error {
	if !r.holdsDiskGuard {
		return errDiskRequired
	}
	if err := b.chargeChange(); err != nil {
		return err
	}
	accounts := append(b.listAccountsExcept(changed.ID), changed)
	accounts = accounts[max(0, len(accounts)-maxAccountCount):]
	if err := b.diskGuard.runOperation(r.Context(), accountTimeout, b.prepareWrite(accounts), b.prepareWrite(b.accounts)); err != nil {
		return err
	}
	b.accounts, b.hasUnstoredUse = accounts, false
	return nil
}

// prepareWrite returns a function that writes the file of accounts and does not need Server.mutex.
func (b *binding) prepareWrite(accounts []*account) func() error {
	data := wire.Marshal(&accountFile{hashBindingKey(b.key), accounts})
	return func() error { return disk.WriteFile(b.directory, b.getFileName(), data, 0o600) }
}

// storeAccounts writes the present accounts. The caller holds the diskGuard.
func (b *binding) storeAccounts(ctx context.Context) error {
	b.hasUnstoredUse = false
	err := b.diskGuard.runOperation(ctx, maintenanceTimeout, b.prepareWrite(b.accounts), nil)
	b.hasUnstoredUse = b.hasUnstoredUse || err != nil
	return err
}

func (b *binding) chargeChange() error {
	if b.limiter.Allow() {
		return nil
	}
	return newProblem(http.StatusTooManyRequests, "rateLimited", "instance %s is limited to %d order or account change a second, in bursts of %d",
		b.name, changesPerSecond, changeBurst).withHeader("Retry-After", "1")
}
