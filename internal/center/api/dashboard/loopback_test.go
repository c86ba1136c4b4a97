package dashboard_test

import (
	"net/http"
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/dashboard"
)

// startLoopback returns the announced URL.
func startLoopback(t *testing.T, cluster *apitest.Cluster) string {
	t.Helper()
	urls, result := make(chan string), make(chan error, 1)
	go func() {
		result <- dashboard.ServeLoopback(t.Context(), "127.0.0.1:0", cluster.Config, func(url string) {
			urls <- url
		})
		close(urls)
	}()
	t.Cleanup(func() { apitest.RequireNoError(t, <-result) })
	return <-urls
}

func TestLoopbackAddsNoCredentialAndFailsOver(t *testing.T) {
	cluster := apitest.StartCluster(t, 2, apitest.NewState(1, 1, 2_000_000))
	baseURL, token, _ := strings.Cut(startLoopback(t, cluster), "#token=")
	if token == cluster.Config.Token {
		t.Error("the link has the API token, expected a secret of this listener")
	}
	target := "v1/totals"
	checkStatus := func(authorization string, expected int) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, baseURL+target, nil)
		apitest.RequireNoError(t, err)
		request.Header.Set("Authorization", authorization)
		response, err := http.DefaultClient.Do(request)
		apitest.RequireNoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("status with Authorization %q is %d, expected %d", authorization, response.StatusCode, expected)
		}
	}
	checkStatus("", http.StatusUnauthorized)
	checkStatus("Bearer "+token, http.StatusOK)
	target = "v1/totals?neighborhood=elm;east"
	checkStatus("Bearer "+token, http.StatusBadRequest)
	target = "v1/totals"
	cluster.StopNode(0)
	checkStatus("Bearer "+token, http.StatusOK)
	cluster.StopNode(1)
	checkStatus("Bearer "+token, http.StatusServiceUnavailable)
}

func TestLoopbackRefusesWildcardAddress(t *testing.T) {
	for _, listen := range []string{":0", "0.0.0.0:0", "[::]:0", "8080"} {
		err := dashboard.ServeLoopback(t.Context(), listen, client.Config{}, func(url string) {
			t.Fatalf("listen %q was served at %s", listen, url)
		})
		if err == nil || !strings.Contains(err.Error(), "expected a loopback address") {
			t.Errorf("listen %q: error is %v", listen, err)
		}
	}
}
