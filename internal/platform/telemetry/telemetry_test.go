package telemetry

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
)

func TestEndpoints(t *testing.T) {
	registry, err := NewRegistry(pkitest.IssueFiles(t, pkitest.NewCA(t), pki.Identity{Role: pki.RoleFog}))
	if err != nil {
		t.Fatal(err)
	}
	errNotReady := errors.New("not registered")
	for _, test := range []struct {
		path         string
		readiness    error
		expectedCode int
		expectedText string
	}{
		{"/healthz", errNotReady, http.StatusOK, "ok"},
		{"/readyz", errNotReady, http.StatusServiceUnavailable, "not registered"},
		{"/readyz", nil, http.StatusOK, "ok"},
		{"/metrics", errNotReady, http.StatusOK, "fogsum_certificate_expiry_timestamp_seconds"},
	} {
		recorder := httptest.NewRecorder()
		newHandler(registry, func() error {
			return test.readiness
		}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, test.path, nil))
		if recorder.Code != test.expectedCode || !strings.Contains(recorder.Body.String(), test.expectedText) {
			t.Errorf("%s returned %d %.80q, expected %d with %q",
				test.path, recorder.Code, recorder.Body, test.expectedCode, test.expectedText)
		}
	}
}

func TestNewLogger(t *testing.T) {
	var output strings.Builder
	logger, err := NewLogger(&output, "json", "warn")
	if err != nil {
		t.Fatal(err)
	}
	logger.Info("omitted")
	logger.Warn("written", "node", 3)
	if text := output.String(); strings.Contains(text, "omitted") ||
		!strings.Contains(text, `"msg":"written","node":3`) {
		t.Errorf("log is %q, expected only the warning, as JSON", text)
	}
	for _, arguments := range [][2]string{{"xml", "info"}, {"text", "verbose"}} {
		if _, err := NewLogger(&output, arguments[0], arguments[1]); err == nil {
			t.Errorf("format and level %q were accepted", arguments)
		}
	}
}
