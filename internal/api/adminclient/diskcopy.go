package adminclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/klauspost/compress/s2"

	"skerry/internal/maintenance/diskcopy"
)

// CopySource is the diskcopy.Remote of one server.
type CopySource struct {
	client *Client
	prefix string
}

// NewCopySource returns the source that is served at endpoint. It shares the connections of c.
func (c *Client) NewCopySource(serverName, endpoint string) *CopySource {
	client := *c
	client.endpoints = []string{endpoint}
	return &CopySource{client: &client, prefix: "copy/" + serverName}
}

// ListDiskFiles calls diskcopy.Source.ListFiles.
func (s *CopySource) ListDiskFiles(ctx context.Context, index int) ([]diskcopy.File, error) {
	return sendQuery[[]diskcopy.File](ctx, s.client, s.prefix+"/files", url.Values{"disk": {strconv.Itoa(index)}})
}

// OpenDiskFile calls diskcopy.Source.SendFile.
func (s *CopySource) OpenDiskFile(ctx context.Context, index int, name string) (io.ReadCloser, error) {
	query := url.Values{"disk": {strconv.Itoa(index)}, "name": {name}}
	body, err := s.client.openResponse(ctx, s.client.endpoints[0], http.MethodGet, s.prefix+"/file?"+query.Encode(), nil)
	if err != nil {
		return nil, err
	}
	return decompressedBody{Reader: s2.NewReader(body), Closer: body}, nil
}

type decompressedBody struct {
	io.Reader
	io.Closer
}

// Read explains the error that the decoder returns for a response that the source has aborted.
func (b decompressedBody) Read(data []byte) (int, error) {
	size, err := b.Reader.Read(data)
	if errors.Is(err, s2.ErrCorrupt) {
		err = fmt.Errorf("the transfer was cut off; the log of the previous machine may have the cause: %w", err)
	}
	return size, err
}

// SuspendDisks calls diskcopy.Source.Suspend.
func (s *CopySource) SuspendDisks(ctx context.Context, request diskcopy.SuspendRequest) (diskcopy.Suspension, error) {
	return sendCommand[diskcopy.Suspension](ctx, s.client, s.prefix+"/suspend", request)
}

// ResumeDisks calls diskcopy.Source.Resume.
func (s *CopySource) ResumeDisks(ctx context.Context, request diskcopy.ResumeRequest) error {
	_, err := sendCommand[struct{}](ctx, s.client, s.prefix+"/resume", request)
	return err
}
