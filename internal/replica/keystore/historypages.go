package keystore

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// HistoryDirectoryName is that of the subdirectory with a file for each schema.HistoryPage.
const HistoryDirectoryName = "revocations"

// formatPageName returns names that sort by number. The hash distinguishes the pages of a dropped branch.
func formatPageName(id schema.HistoryPageID) string {
	return fmt.Sprintf("%020d-%x", id.Number, id.Hash[:16])
}

// FindHistoryPage returns nil for a page that is absent or damaged, which another member can supply.
func (s *Store) FindHistoryPage(id schema.HistoryPageID) *schema.HistoryPage {
	directory, err := s.directory.Sub(HistoryDirectoryName)
	if err != nil {
		return nil
	}
	page, err := readFile[schema.HistoryPage](directory, formatPageName(id))
	if err != nil || page.ComputeID() != id {
		return nil
	}
	return &page
}

// WriteHistoryPage stores page durably.
func (s *Store) WriteHistoryPage(page *schema.HistoryPage) error {
	directory, err := s.directory.Sub(HistoryDirectoryName)
	if err == nil {
		err = disk.WriteFile(directory, formatPageName(page.ComputeID()), appendChecksum(wire.Marshal(page)), 0o600)
	}
	if err != nil {
		return fmt.Errorf("store a page in %q of the key directory: %w", HistoryDirectoryName, err)
	}
	return nil
}

// UpdateHistoryPages stores those of pages that have no file, and removes the pages that no control record after lastNumber can use.
func (s *Store) UpdateHistoryPages(pages iter.Seq[*schema.HistoryPage], lastNumber uint64) error {
	directory, err := s.directory.Sub(HistoryDirectoryName)
	var names []string
	if err == nil {
		names, err = directory.List()
	}
	if err != nil {
		return fmt.Errorf("list %q in the key directory: %w", HistoryDirectoryName, err)
	}
	for page := range pages {
		if _, isStored := slices.BinarySearch(names, formatPageName(page.ComputeID())); !isStored {
			if err := s.WriteHistoryPage(page); err != nil {
				return err
			}
		}
	}
	firstKeptName := formatPageName(schema.HistoryPageID{Number: lastNumber - min(lastNumber, schema.MaxHistoryPages)})
	obsoleteCount, _ := slices.BinarySearch(names, firstKeptName)
	for _, name := range names[:obsoleteCount] {
		err = errors.Join(err, disk.RemoveIfExists(directory, name))
	}
	return err
}
