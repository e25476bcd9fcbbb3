package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strconv"
	"strings"

	"skerry/internal/api/audit"
	"skerry/internal/format"
	"skerry/internal/maintenance/health"
	"skerry/internal/object/access"
	"skerry/internal/object/s3error"
)

// Paths on the S3 port.
const (
	LivePath  = "/-/health/live"
	ReadyPath = "/-/health/ready"
	APIPrefix = "/-/admin/"
)

// ErrorResponse is the body of a failed admin request.
type ErrorResponse struct {
	Message string `json:"error"`
}

// monitorQueries are the routes that a key with role monitor may use.
var monitorQueries = []string{"config", "status", "load", "peers", "locks", "uploads", "usage", "upgrade", "layout"}

// RegisterRoutes adds the health checks and the admin API to routes. Every
// other path under /-/ without a route of its own also requires an admin key.
func (s *CommandServer) RegisterRoutes(routes *http.ServeMux) {
	routes.HandleFunc("GET "+LivePath, func(w http.ResponseWriter, _ *http.Request) {
		s.markOverload(w)
		fmt.Fprintln(w, "live")
	})
	routes.HandleFunc("GET "+ReadyPath, func(w http.ResponseWriter, _ *http.Request) {
		if s.requireMembership() != nil {
			w.Header().Set(RemovedHeader, "true")
		}
		if err := s.CheckReadiness(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		s.markOverload(w)
		fmt.Fprintln(w, "ready")
	})

	api := http.NewServeMux()
	handleQuery(api, "status", func(ctx context.Context, _ url.Values) (*health.ClusterStatus, error) { return s.GetStatus(ctx), nil })
	handleQuery(api, "load", func(ctx context.Context, _ url.Values) (LoadReport, error) { return s.GetLoad(ctx), nil })
	handleQuery(api, "peers", func(ctx context.Context, _ url.Values) (PeerReport, error) { return s.ListPeers(ctx), nil })
	handleQuery(api, "config", func(context.Context, url.Values) (PublicConfig, error) { return s.GetPublicConfig(), nil })
	handleQuery(api, "upgrade", func(ctx context.Context, _ url.Values) (UpgradeStatus, error) { return s.GetUpgradeStatus(ctx), nil })
	handleQuery(api, "keys", func(ctx context.Context, _ url.Values) ([]Key, error) { return s.ListKeys(ctx) })
	handleQuery(api, "roles", func(ctx context.Context, _ url.Values) ([]Role, error) { return s.ListRoles(ctx) })
	handleQuery(api, "targets", func(ctx context.Context, _ url.Values) ([]Target, error) { return s.ListTargets(ctx) })
	handleQuery(api, "uploads", func(ctx context.Context, _ url.Values) (UploadReport, error) { return s.MeasureUploads(ctx) })
	handleQuery(api, "usage", func(ctx context.Context, _ url.Values) (UsageReport, error) { return s.ReportUsage(ctx) })
	handleQuery(api, "locks", func(ctx context.Context, query url.Values) (LockReport, error) {
		limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), "100"))
		if err != nil {
			return LockReport{}, fmt.Errorf("%w: limit %q is not an integer", ErrInvalidRequest, query.Get("limit"))
		}
		isContended, err := parseBool(query, "contended")
		if err != nil {
			return LockReport{}, err
		}
		return s.ListLocks(ctx, LockRequest{Limit: limit, Contended: isContended})
	})
	handleQuery(api, "locate", func(ctx context.Context, query url.Values) (ObjectLocation, error) {
		shouldVerify, err := parseBool(query, "verify")
		if err != nil {
			return ObjectLocation{}, err
		}
		return s.LocateObject(ctx, LocateRequest{Bucket: query.Get("bucket"), Key: query.Get("key"), VersionID: query.Get("version_id"), Verify: shouldVerify})
	})
	handleQuery(api, "layout", func(ctx context.Context, _ url.Values) (EncodedLayout, error) { return s.GetLayout(ctx) })
	s.registerCopyRoutes(api)
	handleCommand(api, "bucket/quota", s.SetQuota)
	handleCommand(api, "bucket/restore", s.RestoreBucket)
	handleCommand(api, "cluster/add", s.AddServers)
	handleCommand(api, "cluster/remove", s.RemoveServers)
	handleCommand(api, "drain", s.DrainServer)
	handleCommand(api, "disk/replace", s.ReplaceDisk)
	handleCommand(api, "disk/declare-lost", s.DeclareLost)
	handleCommand(api, "heal/throttle", s.SetThrottle)
	handleCommand(api, "heal/sweep", s.StartSweep)
	handleCommand(api, "heal/compact", s.AdvanceErasure)
	handleCommand(api, "keys/create", s.CreateKey)
	handleCommand(api, "keys/revoke", s.RevokeKey)
	handleCommand(api, "keys/reset", s.ResetKeys)
	handleCommand(api, "roles/create", s.CreateRole)
	handleCommand(api, "roles/delete", s.DeleteRole)
	handleCommand(api, "targets/add", s.AddTarget)
	handleCommand(api, "targets/remove", s.RemoveTarget)
	handleCommand(api, "config/check", s.CheckConfig)
	handleCommand(api, "secrets/prepare-retirement", s.PrepareRetirement)
	handleCommand(api, "upgrade/finalize", s.FinalizeUpgrade)
	api.HandleFunc("GET "+APIPrefix+"pprof/profile", pprof.Profile)
	api.HandleFunc("GET "+APIPrefix+"pprof/trace", pprof.Trace)
	api.HandleFunc("GET "+APIPrefix+"pprof/{name}", func(w http.ResponseWriter, r *http.Request) {
		pprof.Handler(r.PathValue("name")).ServeHTTP(w, r)
	})
	routes.Handle("/-/", s.RequireRole(access.Admin, s.refuseCommandsIfOutdated(api)))
	for _, name := range monitorQueries {
		routes.Handle("GET "+APIPrefix+name, s.RequireRole(access.Monitor, api))
	}
}

// parseBool returns false for an absent parameter.
func parseBool(query url.Values, name string) (bool, error) {
	value, err := strconv.ParseBool(query.Get(name))
	if err != nil && query.Has(name) {
		return false, fmt.Errorf("%w: %s is %q, expected true or false", ErrInvalidRequest, name, query.Get(name))
	}
	return value, nil
}

func handleQuery[Reply any](api *http.ServeMux, name string, execute func(context.Context, url.Values) (Reply, error)) {
	api.HandleFunc("GET "+APIPrefix+name, func(w http.ResponseWriter, r *http.Request) {
		reply, err := execute(r.Context(), r.URL.Query())
		WriteResult(w, reply, err)
	})
}

func handleCommand[Request, Reply any](api *http.ServeMux, name string, execute func(context.Context, Request) (Reply, error)) {
	api.HandleFunc("POST "+APIPrefix+name, func(w http.ResponseWriter, r *http.Request) {
		var request Request
		var body strings.Builder
		decoder := json.NewDecoder(io.TeeReader(r.Body, &body))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil && !errors.Is(err, io.EOF) {
			writeError(w, http.StatusBadRequest, fmt.Errorf("%w: %w", ErrInvalidRequest, err))
			return
		}
		audit.GetEntry(r.Context()).Parameters = body.String()
		if secret, hasSecrets := any(request).(interface{ formatWithoutSecrets() string }); hasSecrets {
			audit.GetEntry(r.Context()).Parameters = secret.formatWithoutSecrets()
		}
		reply, err := execute(r.Context(), request)
		WriteResult(w, reply, err)
	})
}

// WriteResult responds with reply as JSON, or with err and its HTTP status.
func WriteResult[Reply any](w http.ResponseWriter, reply Reply, err error) {
	switch {
	case err == nil:
		writeJSON(w, http.StatusOK, reply)
	case errors.Is(err, ErrInvalidRequest), errors.Is(err, access.ErrInvalidKey), errors.Is(err, access.ErrInvalidRole), errors.Is(err, access.ErrInvalidTarget),
		errors.Is(err, format.ErrNotFinalized):
		writeError(w, http.StatusBadRequest, err)
	case errors.Is(err, access.ErrUnknownKey), errors.Is(err, access.ErrUnknownRole), errors.Is(err, access.ErrUnknownTarget), errors.Is(err, s3error.ErrNoSuchBucket):
		writeError(w, http.StatusNotFound, err)
	case errors.Is(err, errRetired):
		writeError(w, http.StatusMisdirectedRequest, err)
	default:
		writeError(w, http.StatusServiceUnavailable, err)
	}
}

func writeError(w http.ResponseWriter, status int, err error) {
	writeJSON(w, status, ErrorResponse{Message: err.Error()})
}

func writeJSON[Body any](w http.ResponseWriter, status int, body Body) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // Fails only if the client has disconnected.
}

// RemovedHeader marks the response of a removed server at ReadyPath.
const RemovedHeader = "X-Skerry-Removed"

// OverloadedHeader marks the responses at LivePath and ReadyPath of a server that is much slower than its peers.
// It still answers every request, but a load balancer should prefer others.
const OverloadedHeader = "X-Skerry-Overloaded"

func (s *CommandServer) markOverload(w http.ResponseWriter) {
	if peers := s.options.Transport; peers.Health().IsOverloaded(peers.Self()) {
		w.Header().Set(OverloadedHeader, "true")
	}
}
