package api_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// loadDocument returns openapi.yaml, changed to reject undocumented fields.
var loadDocument = sync.OnceValues(func() (*openapi3.T, error) {
	loader := openapi3.NewLoader()
	document, err := loader.LoadFromFile("openapi.yaml")
	if err != nil {
		return nil, err
	}
	for _, schema := range document.Components.Schemas {
		if len(schema.Value.Properties) > 0 {
			schema.Value.WithoutAdditionalProperties()
		}
	}
	return document, document.Validate(loader.Context)
})

// sendRequest sends one request to node 0, and checks the response against openapi.yaml.
func sendRequest(t *testing.T, cluster *apitest.Cluster, token, target string) (statusCode int, body string) {
	t.Helper()
	certificate, err := os.ReadFile(cluster.Config.CAFile)
	apitest.RequireNoError(t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}, DisableKeepAlives: true}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Config.URLs[0]+target, nil)
	apitest.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := transport.RoundTrip(request)
	apitest.RequireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	apitest.RequireNoError(t, err)

	document, err := loadDocument()
	apitest.RequireNoError(t, err)
	if item := document.Paths.Value(request.URL.Path); item != nil {
		input := &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{
				Request: request, Route: &routers.Route{Spec: document, PathItem: item, Operation: item.Get},
			},
			Status: response.StatusCode, Header: response.Header,
		}
		if err := openapi3filter.ValidateResponse(t.Context(), input.SetBodyBytes(content)); err != nil {
			t.Errorf("%s: response violates openapi.yaml: %v", target, err)
		}
	}
	return response.StatusCode, string(content)
}

func checkResponse(
	t *testing.T, cluster *apitest.Cluster, token, target string, expectedStatus int, expectedText string,
) {
	t.Helper()
	if statusCode, body := sendRequest(t, cluster, token, target); statusCode != expectedStatus ||
		!strings.Contains(body, expectedText) {
		t.Errorf("%.100s: status %d with body %.300q, expected %d with %q",
			target, statusCode, body, expectedStatus, expectedText)
	}
}

func checkEqual[T any](t *testing.T, name string, expected, actual T) {
	t.Helper()
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("%s (-expected +actual):\n%s", name, difference)
	}
}

func TestOpenAPIListsEveryPathParameterAndReason(t *testing.T) {
	document, err := loadDocument()
	apitest.RequireNoError(t, err)
	documented := map[string][]string{}
	for path, item := range document.Paths.Map() {
		documented[path] = nil
		for _, parameter := range item.Get.Parameters {
			documented[path] = append(documented[path], parameter.Value.Name)
		}
		slices.Sort(documented[path])
	}
	checkEqual(t, "parameters", api.ListParametersByPath(), documented)
	reasons := []any{""}
	for _, reason := range outcome.ListReasons() {
		reasons = append(reasons, reason.String())
	}
	schema := document.Components.Schemas["Reason"].Value
	checkEqual(t, "reasons", any(reasons), schema.Extensions["x-extensible-enum"])
	apitest.RequireNoError(t, schema.VisitJSON("a_later_reason"))
}

func TestResponsesMatchOpenAPI(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, newSampleState())
	for target, expectedText := range map[string]string{
		"/v1/info":          `"interval_ms":900000`,
		"/v1/neighborhoods": `{"id":"n3","name":"n3","feeder":"f1","substation":"s0","sites":[{"name"`,
		"/v1/overdue":       `{"neighborhood":"n0","interval_count":1,"oldest_interval_start":"2027-01-04T00:15:00Z"`,
		"/v1/findings":      `"meters":["meter-0-19"]`,
		"/v1/fog-nodes":     `"state":"degraded","neighborhoods":["n0","n1"]`,
		"/v1/feed":          `"reason":"dropout"`,
		"/v1/totals?from=2000-01-01T00:00:00Z&to=9999-01-01T00:00:00Z&included=true": `"included":["meter-0-0",`,
		"/v1/totals?from=9000-01-01T00:00:00Z":                                       `"rows":[]`,
		"/v1/totals?to=0001-01-01T00:00:00Z":                                         `"rows":[]`,
		"/v1/rollups?period=day&group_by=fleet":                                      `"status":"unenrolled"`,
		"/v1/rollups?period=day&group_by=fleet&missing=false":                        `"missing":null`,
		"/v1/totals?format=table":                                                    "NEIGHBORHOOD",
		"/v1/totals?format=CSV":                                                      "neighborhood,feeder",
		"/v1/totals?format=jsonl":                                                    `"total_wh":null`,
		"/v1/totals?format=parquet":                                                  "PAR1",
		"/v1/totals?format=espi":                                                     "</feed>",

		"/v1/rollups?format=csv&period=hour": "n1 2027-01-04T00:00:00Z/2027-01-04T00:15:00Z withheld (dropout)",
	} {
		checkResponse(t, cluster, apitest.Token, target, http.StatusOK, expectedText)
	}
	checkResponse(t, cluster, "", "/v1/openapi.yaml", http.StatusOK, "openapi: 3")
	checkResponse(t, cluster, "", "/", http.StatusOK, "<title>fogsum</title>")
}

func TestInvalidRequestNamesItsCause(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, newSampleState())
	for target, expectedText := range map[string]string{
		"/v1/totals?feeders=f0":                                        `\"feeders\" is unknown`,
		"/v1/totals?feeder=f0;feeder=f1":                               "query string",
		"/v1/totals?limit=1&limit=2":                                   "limit is given 2 times",
		"/v1/totals?limit=50001":                                       "from 1 to 50000",
		"/v1/totals?from=yesterday":                                    `from is \"yesterday\"`,
		"/v1/totals?from=2027-01-02T00:00:00Z&to=2027-01-01T00:00:00Z": "expected a time before to",
		"/v1/totals?format=xlsx":                                       `format is \"xlsx\"`,
		"/v1/totals?format=csv&limit=5":                                "only to format json",
		"/v1/totals?format=csv&included=true":                          "use jsonl or parquet",
		"/v1/totals?cursor=p1.AAAA":                                    "cursor is",
		"/v1/feed?cursor=p1.AAAAAAAAAAAAAAAA":                          "cursor is",
		"/v1/feed?wait=1h":                                             `wait is \"1h\"`,
		"/v1/rollups?period=week":                                      `period is \"week\"`,
		"/v1/rollups?time_zone=Mars/Olympus":                           "IANA",
		"/v1/rollups?time_zone=Local":                                  "IANA",
		"/v1/rollups?format=espi":                                      "cannot say what a roll-up lacks",
		"/v1/rollups?group_by=feeder&neighborhood=n0":                  "sums the whole feeder",
	} {
		checkResponse(t, cluster, apitest.Token, target, http.StatusBadRequest, expectedText)
	}
	checkResponse(t, cluster, apitest.Token, "/v1/totals?neighborhood=n0&neighborhood=n9", http.StatusNotFound,
		`neighborhood \"n9\"`)
	checkResponse(t, cluster, apitest.Token, "/v1/rollups?feeder=f9", http.StatusNotFound, `feeder \"f9\"`)
	checkResponse(t, cluster, apitest.Token, "/v1/total", http.StatusNotFound, "not_found")
	checkResponse(t, cluster, apitest.Token, "/?"+strings.Repeat("x", 70<<10), http.StatusRequestHeaderFieldsTooLarge,
		"")
}
