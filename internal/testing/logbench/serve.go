package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/log/tiles"
)

// measureServing has eight clients download bundles and their hash tiles over loopback.
func (b *benchmark) measureServing() error {
	server := httptest.NewServer(tiles.NewHandler(tiles.Config{Store: b.store, CommittedSize: b.store.Size}))
	defer server.Close()
	first := b.store.FirstIndex() / logstore.TileWidth
	end := min(first+3000, b.tree.N/logstore.TileWidth)
	for _, useGzip := range []bool{false, true} {
		client := &http.Client{Transport: &http.Transport{DisableCompression: !useGzip, MaxIdleConnsPerHost: 8}}
		var group errgroup.Group
		group.SetLimit(8)
		start := time.Now()
		for number := first; number < end; number++ {
			for _, level := range []int{0, logstore.BundleLevel} {
				path := tiles.FormatPath(tlog.Tile{H: logstore.TileHeight, L: level, N: number, W: logstore.TileWidth})
				group.Go(func() error { return downloadURL(client, server.URL+"/"+path) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
		fmt.Printf("HTTP, gzip %t: %.0f entries/s\n", useGzip, float64((end-first)*logstore.TileWidth)/time.Since(start).Seconds())
	}
	return nil
}

func downloadURL(client *http.Client, url string) error {
	response, err := client.Get(url)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return errors.Join(err, response.Body.Close())
}
