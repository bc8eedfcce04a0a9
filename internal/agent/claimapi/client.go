package claimapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// A Client calls the agent on one socket.
type Client struct{ socketPath string }

// NewClient opens no connection.
func NewClient(socketPath string) *Client { return &Client{socketPath} }

// Claim holds the instance of request, and calls onFiles with each change of its files, until ctx is done or an error occurs.
// A refusal is a *StatusError. If ctx ends after the first files, Claim waits for the release, for at most ReleaseTimeout.
func (c *Client) Claim(ctx context.Context, request *Request, onFiles func(map[string]string)) error {
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	header := http.Header{"Content-Type": {"application/json"}, "Connection": {"close"}, RepeatHeader: {strconv.FormatBool(request.IsRepeated)}}
	header.Set(UntilExitHeader, strconv.FormatBool(request.LastsUntilExit))
	connection, body, err := c.post(ctx, ClaimsPath, encoded, header, http.StatusOK)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { // Both calls fail only if the connection has ended.
		_ = connection.CloseWrite()
		_ = connection.SetDeadline(time.Now().Add(ReleaseTimeout))
	})()
	return readUpdates(body, onFiles)
}

// FollowTrust calls onFiles with each change of the roots and the CRL for request, until ctx is done or an error occurs.
func (c *Client) FollowTrust(ctx context.Context, request *Request, onFiles func(map[string]string)) error {
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	connection, body, err := c.post(ctx, TrustPath, encoded, http.Header{"Content-Type": {"application/json"}, "Connection": {"close"}}, http.StatusOK)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	return readUpdates(body, onFiles)
}

// readUpdates returns why the response with body has ended.
func readUpdates(body io.Reader, onFiles func(map[string]string)) error {
	for decoder := json.NewDecoder(body); ; {
		var update Update
		if err := decoder.Decode(&update); err != nil {
			return fmt.Errorf("the connection to the agent has ended: %w", err)
		} else if update.Error != "" {
			return errors.New(update.Error)
		}
		onFiles(update.Files)
	}
}

// DialWorkloadAPI returns a connection on which the agent serves only the instance of request.
func (c *Client) DialWorkloadAPI(ctx context.Context, request *Request) (io.ReadWriteCloser, error) {
	path := strings.NewReplacer("{service}", request.Service, "{instance}", request.Instance).Replace(WorkloadAPIPath)
	connection, input, err := c.post(ctx, path, nil, http.Header{"Connection": {"Upgrade"}, "Upgrade": {WorkloadAPIProtocol}}, http.StatusSwitchingProtocols)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.WriteCloser
	}{input, connection}, nil
}

// post returns a new connection with the response's body, or with all further input after an upgrade. Ctx bounds only the call.
func (c *Client) post(ctx context.Context, path string, body []byte, header http.Header, expectedStatus int) (_ *net.UnixConn, _ io.Reader, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://agent"+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header = header
	dialed, err := new(net.Dialer).DialContext(ctx, "unix", c.socketPath)
	if err != nil {
		return nil, nil, fmt.Errorf("call the agent: %w", err)
	}
	connection, _ := dialed.(*net.UnixConn)
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	defer func() {
		if err != nil {
			connection.Close()
		}
	}()
	if err := request.Write(connection); err != nil {
		return nil, nil, fmt.Errorf("call the agent: %w", err)
	}
	input := bufio.NewReader(connection)
	response, err := http.ReadResponse(input, request) //nolint:bodyclose // The body ends with the connection.
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("call the agent: %w", err)
	case response.StatusCode != expectedStatus:
		update := Update{Error: response.Status}
		_ = json.NewDecoder(response.Body).Decode(&update) // The status remains for any other body.
		return nil, nil, &StatusError{response.StatusCode, update.Error}
	case expectedStatus == http.StatusSwitchingProtocols:
		return connection, input, nil
	default:
		return connection, response.Body, nil
	}
}
