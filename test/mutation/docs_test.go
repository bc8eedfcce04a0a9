package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTestingPageNamesOnlyExistingTests(t *testing.T) {
	repository, testFunction := os.DirFS("../.."), regexp.MustCompile(`(?m)^func Test(\w+)`)
	existing := map[string]bool{}
	err := fs.WalkDir(repository, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range testFunction.FindAllSubmatch(source, -1) {
			existing[filepath.Base(filepath.Dir(path))+"."+string(match[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	page, err := fs.ReadFile(repository, "docs/testing.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("`([a-z]+\\.[A-Z]\\w+)`").FindAllSubmatch(page, -1) {
		if name := string(match[1]); !existing[name] && name != "package.Name" {
			t.Errorf("docs/testing.md names %s, which is no test", name)
		}
	}
}
