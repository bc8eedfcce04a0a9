// Command tessera reads a log with Tessera's client and fsck. It is a module of its own, so that
// the product does not depend on Tessera.
//
// Usage: tessera URL VERIFIER_KEY CHECKPOINT_FILE
//
// It checks every tile, and that the log extends the checkpoint in the file, which it then replaces.
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net/url"
	"os"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/tessera/api"
	"github.com/transparency-dev/tessera/client"
	"github.com/transparency-dev/tessera/fsck"
	"golang.org/x/mod/sumdb/note"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: tessera URL VERIFIER_KEY CHECKPOINT_FILE")
	}
	if err := checkLog(context.Background(), os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func checkLog(ctx context.Context, address, key, checkpointPath string) error {
	root, urlErr := url.Parse(address)
	verifier, keyErr := note.NewVerifier(key)
	if err := errors.Join(urlErr, keyErr); err != nil {
		return err
	}
	fetcher, err := client.NewHTTPFetcher(root, nil)
	if err != nil {
		return err
	}
	previous, err := os.ReadFile(checkpointPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	tracker, err := client.NewLogStateTracker(ctx, fetcher.ReadTile, previous, verifier, verifier.Name(), client.UnilateralConsensus(fetcher.ReadCheckpoint))
	if err != nil {
		return err
	}
	_, _, latest, err := tracker.Update(ctx)
	if err != nil {
		return fmt.Errorf("consistency: %w", err)
	}
	if err := fsck.New(verifier.Name(), verifier, fetcher, hashBundle, fsck.Opts{N: 2}).Check(ctx); err != nil {
		return fmt.Errorf("fsck: %w", err)
	}
	fmt.Println("verified size", tracker.Latest().Size)
	return os.WriteFile(checkpointPath, latest, 0o600)
}

func hashBundle(data []byte) (hashes [][]byte, err error) {
	var bundle api.EntryBundle
	err = bundle.UnmarshalText(data)
	for _, entry := range bundle.Entries {
		hashes = append(hashes, rfc6962.DefaultHasher.HashLeaf(entry))
	}
	return hashes, err
}
