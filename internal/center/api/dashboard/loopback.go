package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/failover"
)

const headerTimeout = 10 * time.Second

// ServeLoopback serves the dashboard over plain HTTP until ctx is done, for a
// browser that does not trust the deployment's certificate authority. It calls
// announce with the page's URL, whose fragment has a random secret. It stands for
// config.Token only at this listener, so a terminal's log or a browser's history keeps no token.
//
// listen must be a loopback address. API requests go to the center
// over TLS and with the browser's credentials only, so another local user or a
// web page gains nothing by reaching the port.
func ServeLoopback(ctx context.Context, listen string, config client.Config, announce func(url string)) error {
	address, err := net.ResolveTCPAddr("tcp", listen)
	if err != nil || !address.IP.IsLoopback() {
		return fmt.Errorf("listen address is %q, expected a loopback address such as 127.0.0.1:8080, because the "+
			"port has no TLS", listen)
	}
	nodes, err := failover.NewPool(config.URLs, config.TLS, config.CAFile)
	if err != nil {
		return err
	}
	defer nodes.Close()
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	mux, secret := http.NewServeMux(), rand.Text()
	mux.Handle("GET /", NewHandler())
	mux.HandleFunc("GET /v1/", func(response http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+secret)) == 1 {
			request.Header.Set("Authorization", "Bearer "+config.Token)
		}
		forwardRequest(nodes, response, request)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: headerTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	announce("http://" + listener.Addr().String() + "/#token=" + secret)
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func forwardRequest(nodes *failover.Pool, response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Cache-Control", "no-store")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	upstream, err := sendUpstream(nodes, request)
	if err != nil {
		refusal, isRefusal := errors.AsType[*client.Error](err)
		if !isRefusal {
			refusal = &client.Error{
				StatusCode: http.StatusServiceUnavailable, Code: "unavailable", Message: err.Error(),
			}
		}
		response.Header().Set("Content-Type", "application/json")
		response.WriteHeader(refusal.StatusCode)
		_ = json.NewEncoder(response).Encode(refusal) // A write error has no recipient.
		return
	}
	defer upstream.Body.Close()
	response.Header().Set("Content-Type", upstream.Header.Get("Content-Type"))
	if _, err := io.Copy(response, upstream.Body); err != nil {
		panic(http.ErrAbortHandler) // A truncated body must not end like a complete one.
	}
}

func sendUpstream(nodes *failover.Pool, request *http.Request) (*http.Response, error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, &client.Error{
			StatusCode: http.StatusBadRequest, Code: "invalid_parameter", Message: "query string: " + err.Error(),
		}
	}
	return nodes.Get(request.Context(), request.URL.EscapedPath()+"?"+parameters.Encode(),
		http.Header{"Authorization": request.Header.Values("Authorization")}, 0)
}
