package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"

	"github.com/klauspost/compress/s2"

	"skerry/internal/maintenance/diskcopy"
)

// registerCopyRoutes puts the server's name into each path, so that a request that reaches another server fails.
func (s *CommandServer) registerCopyRoutes(api *http.ServeMux) {
	source := s.options.CopySource
	prefix := "copy/" + s.getLocalName()
	handleQuery(api, prefix+"/files", func(_ context.Context, query url.Values) ([]diskcopy.File, error) {
		index, err := parseDiskIndex(query)
		if err != nil {
			return nil, err
		}
		return source.ListFiles(index)
	})
	api.HandleFunc("GET "+APIPrefix+prefix+"/file", s.sendDiskFile)
	handleCommand(api, prefix+"/suspend", source.Suspend)
	handleCommand(api, prefix+"/resume", func(ctx context.Context, request diskcopy.ResumeRequest) (noArguments, error) {
		return noArguments{}, source.Resume(ctx, request)
	})
}

func parseDiskIndex(query url.Values) (int, error) {
	index, err := strconv.Atoi(query.Get("disk"))
	if err != nil {
		return 0, fmt.Errorf("%w: disk %q is not an integer", ErrInvalidRequest, query.Get("disk"))
	}
	return index, nil
}

// sendDiskFile responds with an S2 stream, which has checksums and shrinks the holes of a file.
func (s *CommandServer) sendDiskFile(w http.ResponseWriter, r *http.Request) {
	index, err := parseDiskIndex(r.URL.Query())
	if err != nil {
		writeError(w, http.StatusBadRequest, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	body := &startTrackingWriter{Writer: w}
	compressor := s2.NewWriter(body, s2.WriterConcurrency(1))
	err = s.options.CopySource.SendFile(r.Context(), index, r.URL.Query().Get("name"), compressor)
	switch {
	case err == nil:
		_ = compressor.Close() // Fails only if the client has disconnected.
	case body.hasStarted:
		s.options.Logger.Warn("the copy of a disk file failed", "cause", err)
		panic(http.ErrAbortHandler) // The client must not take a prefix for the whole file.
	case errors.Is(err, os.ErrNotExist):
		writeError(w, http.StatusGone, err)
	default:
		WriteResult(w, noArguments{}, err)
	}
}

type startTrackingWriter struct {
	io.Writer
	hasStarted bool
}

func (w *startTrackingWriter) Write(data []byte) (int, error) {
	w.hasStarted = true
	return w.Writer.Write(data)
}
