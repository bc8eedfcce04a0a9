package claimapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
)

// A Client calls the agent on one socket.
type Client struct{ transport *http.Transport }

// NewClient opens no connection.
func NewClient(socketPath string) *Client {
	return &Client{&http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	}}}
}

// Claim holds the instance of request, and calls onFiles with each change of its files, until ctx is done or an error occurs.
// A refusal is a *StatusError.
func (c *Client) Claim(ctx context.Context, request *Request, onFiles func(map[string]string) error) error {
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	body, err := c.post(ctx, ClaimsPath, encoded, http.Header{"Content-Type": {"application/json"}}, http.StatusOK)
	if err != nil {
		return err
	}
	defer body.Close()
	for decoder := json.NewDecoder(body); err == nil; {
		var update Update
		if err = decoder.Decode(&update); err != nil {
			return fmt.Errorf("the connection to the agent has ended: %w", err)
		} else if update.Error != "" {
			return errors.New(update.Error)
		}
		err = onFiles(update.Files)
	}
	return err
}

// DialWorkloadAPI returns a connection on which the agent serves only the instance of request.
func (c *Client) DialWorkloadAPI(ctx context.Context, request *Request) (io.ReadWriteCloser, error) {
	path := strings.NewReplacer("{service}", request.Service, "{instance}", request.Instance).Replace(WorkloadAPIPath)
	body, err := c.post(ctx, path, nil, http.Header{"Connection": {"Upgrade"}, "Upgrade": {WorkloadAPIProtocol}}, http.StatusSwitchingProtocols)
	connection, _ := body.(io.ReadWriteCloser) // That is the body after an upgrade.
	return connection, err
}

func (c *Client) post(ctx context.Context, path string, body []byte, header http.Header, expectedStatus int) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://agent"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("call the agent: %w", err)
	}
	if response.StatusCode == expectedStatus {
		return response.Body, nil
	}
	defer response.Body.Close()
	update := Update{Error: response.Status}
	_ = json.NewDecoder(response.Body).Decode(&update) // The status remains for any other body.
	return nil, &StatusError{response.StatusCode, update.Error}
}
