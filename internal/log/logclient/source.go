package logclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
)

// addSource registers a URL, a directory or a host:port. The name of a URL omits its user information
// and its query, which may be secret, and only the name leaves this file.
func (c *Client) addSource(source string) error {
	if info, err := os.Stat(source); err == nil && info.IsDir() {
		c.sources = append(c.sources, source)
		return nil
	}
	location := parseURL(source)
	if location == nil {
		subject := fmt.Sprintf("source %q is not an HTTP URL, a host:port or an existing directory", source)
		if strings.ContainsAny(source, "@?") {
			subject = fmt.Sprintf("source %d is not an HTTP URL; percent-encode any @, /, ?, # or space in its password, and any @ after its host", len(c.sources)+1)
		}
		return errors.New(subject)
	}
	name := location.Scheme + "://" + location.Host + strings.TrimRight(location.EscapedPath(), "/")
	if slices.Contains(c.sources, name) {
		name = fmt.Sprintf("%s (source %d)", name, len(c.sources)+1)
	}
	c.sources, c.urls[name] = append(c.sources, name), location
	return nil
}

// parseURL returns nil unless source is an HTTP URL or a host:port.
func parseURL(source string) *url.URL {
	if host, port, err := net.SplitHostPort(source); err == nil && host != "" && !strings.ContainsAny(host, "@/?") {
		if _, err := strconv.ParseUint(port, 10, 16); err == nil {
			source = "http://" + source
		}
	}
	location, err := url.Parse(source)
	if err != nil || location.Scheme != "http" && location.Scheme != "https" || location.Host == "" {
		return nil
	}
	// An @ after the host ends a password that has made the user name look like the host.
	if strings.Contains(location.EscapedPath()+location.RawQuery+location.Fragment, "@") {
		return nil
	}
	return location
}

// prepareRedirect keeps the query of a source from another server. net/http does so for the password.
func prepareRedirect(request *http.Request, earlier []*http.Request) error {
	const maxRedirectCount = 10
	if len(earlier) == maxRedirectCount {
		return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
	}
	request.Header.Del("Referer")
	return nil
}

// cachedCopiesKey marks a context whose requests a cache may answer without asking its origin.
type cachedCopiesKey struct{}

// open returns the content at path. The error matches fs.ErrNotExist if the source lacks it.
// A prefixLength other than 0 lets the source omit the bytes after it.
func (c *Client) open(ctx context.Context, source, path string, prefixLength int) (io.ReadCloser, error) {
	location := c.urls[source]
	if location == nil {
		return os.Open(filepath.Join(source, path))
	}
	target := location.JoinPath(path)
	target.User = nil
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return nil, errors.Unwrap(err) // without the URL
	}
	if location.User != nil {
		password, _ := location.User.Password()
		request.SetBasicAuth(location.User.Username(), password)
	}
	// Compression would cost a replica more than reading the entries does.
	request.Header.Set("Accept-Encoding", "identity")
	if ctx.Value(cachedCopiesKey{}) == nil {
		request.Header.Set("Cache-Control", "no-cache")
	}
	if prefixLength > 0 {
		request.Header.Set("Range", fmt.Sprint("bytes=0-", prefixLength-1))
	}
	response, err := c.sendRequest(request)
	if err != nil {
		return nil, temporaryError{errors.Unwrap(err)} // without the URL
	}
	var body io.Reader
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		body, err = decodeBody(response)
	} else {
		// An error page may repeat the request.
		err = describeStatus(response, location.User == nil && location.RawQuery == "")
	}
	if err != nil {
		response.Body.Close()
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{body, response.Body}, nil
}

// sendRequest repeats request while a rate limit refuses it. A caller that started again instead would
// spend the limit on the requests before this one. Status 503 has other causes too, so another source is preferred to a wait.
func (c *Client) sendRequest(request *http.Request) (response *http.Response, err error) {
	c.Retry(request.Context(), func() (isDone bool) {
		if response != nil {
			response.Body.Close()
		}
		response, err = c.HTTP.Do(request) //nolint:bodyclose // The next attempt or the caller closes it.
		return err != nil || response.StatusCode != http.StatusTooManyRequests && (response.StatusCode != http.StatusServiceUnavailable || len(c.sources) > 1)
	})
	return response, err
}

// decodeBody undoes gzip, which tlog-tiles lets a server apply unasked.
func decodeBody(response *http.Response) (io.Reader, error) {
	switch encoding := response.Header.Get("Content-Encoding"); strings.ToLower(encoding) {
	case "", "identity":
		return response.Body, nil
	case "gzip", "x-gzip":
		body, err := gzip.NewReader(response.Body)
		if err != nil {
			return nil, temporaryError{err}
		}
		return body, nil
	default:
		return nil, fmt.Errorf("the response has Content-Encoding %.40q, expected gzip or none", encoding)
	}
}

func describeStatus(response *http.Response, mayQuoteBody bool) error {
	status := fmt.Sprint("HTTP status ", response.StatusCode)
	switch response.StatusCode {
	case http.StatusNotFound, http.StatusGone:
		return fmt.Errorf("%s: %w", status, fs.ErrNotExist)
	case http.StatusForbidden: // an object store's answer for an absent key, to a reader that may not list keys
		return fmt.Errorf("%s: access is denied or the %w", status, fs.ErrNotExist)
	case http.StatusUnauthorized:
		return fmt.Errorf("%s: the URL needs a valid user and password", status)
	}
	if mayQuoteBody {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		status += fmt.Sprintf(": %q", strings.TrimSpace(string(text)))
	}
	return temporaryError{errors.New(status)}
}

// classifyAbsence makes the absence of a tile at a URL temporary. The head may be from another
// source, or from another server behind the same URL, that is ahead.
func (c *Client) classifyAbsence(source string, err error) error {
	if errors.Is(err, fs.ErrNotExist) && c.urls[source] != nil {
		return temporaryError{err}
	}
	return err
}
