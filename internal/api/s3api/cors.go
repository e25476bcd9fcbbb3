package s3api

import (
	"net/http"
	"strings"

	"skerry/internal/api/apierror"
	"skerry/internal/object/cors"
)

func (r *request) getCORSRules() error {
	data, err := r.buckets.GetBucketConfiguration(r.ctx, r.bucket, corsConfiguration.kind)
	if err != nil {
		return err
	}
	return corsConfiguration.writeDocument(r, data)
}

func (r *request) putCORSRules() error {
	data, _, err := corsConfiguration.readRequest(r)
	if err != nil {
		return err
	}
	return r.writeEmpty(http.StatusOK, corsConfiguration.storeDocument(r, data))
}

func (r *request) deleteCORSRules() error {
	return r.writeEmpty(http.StatusNoContent, corsConfiguration.storeDocument(r, nil))
}

// servePreflight answers the unsigned OPTIONS request with which a browser asks for permission.
func (r *request) servePreflight() error {
	announced := cors.Request{
		Origin:      r.header.Get("Origin"),
		Method:      r.header.Get("Access-Control-Request-Method"),
		HeaderNames: strings.Join(r.header["Access-Control-Request-Headers"], ","),
	}
	if announced.Origin == "" || announced.Method == "" {
		return apierror.New(http.StatusBadRequest, "BadRequest", "OPTIONS requires the headers Origin and Access-Control-Request-Method")
	}
	if err := r.applyCORSRules(announced); err != nil {
		return err
	}
	if r.corsHeaders == nil {
		return apierror.New(http.StatusForbidden, "AccessForbidden", "no CORS rule of the bucket allows this origin, method and headers")
	}
	return r.writeEmpty(http.StatusOK, nil)
}

// prepareCORSHeaders lets an allowed origin read the response, even if that is an authentication error.
func (r *request) prepareCORSHeaders() {
	if origins := r.header["Origin"]; origins != nil {
		// The rules grant no access, so the request proceeds without them. A browser then withholds the response.
		_ = r.applyCORSRules(cors.Request{Origin: origins[0], Method: r.http.Method})
	}
}

// applyCORSRules sets r.corsHeaders if a rule of the bucket allows crossOrigin.
func (r *request) applyCORSRules(crossOrigin cors.Request) error {
	ctx, err := r.ticket.AdmitAnonymous(r.ctx)
	if err != nil {
		return err
	}
	defer r.ticket.Release()
	configuration, err := r.options.Configurations.GetConfiguration(ctx, r.bucket)
	if configuration.CORS != nil {
		r.corsHeaders = configuration.CORS.BuildHeaders(crossOrigin)
	}
	return err
}
