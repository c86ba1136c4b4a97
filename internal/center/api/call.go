package api

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	jsonContentType = "application/json"
	// statusClientClosed labels, in metrics, a request that its client abandoned.
	statusClientClosed = 499
)

var errClientClosed = errors.New("the client stopped reading")

var bufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeSize) }}

// call is the state of one request.
type call struct {
	ctx        context.Context
	request    *http.Request
	response   http.ResponseWriter
	parameters url.Values
	token      *rpc.Token
	lease      *lease
	// withIncluded reports whether rows carry included meter lists.
	withIncluded bool
	// listsFrom is the first interval whose rows do.
	listsFrom uint32
	// withProvisional reports whether a provisional total is withheld, instead of pending.
	withProvisional bool
	// hasHeader reports whether status 200 has been sent.
	hasHeader bool
	// readsDamagedSegment delays that status until the first write, so that a failure can still name the file.
	readsDamagedSegment bool
	contentType         string
}

func newError(statusCode int, code, format string, arguments ...any) *client.Error {
	return &client.Error{StatusCode: statusCode, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newParameterError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, "invalid_parameter", format, arguments...)
}

// reportError sends or logs the result of a call, and returns its HTTP status.
func (s *server) reportError(c *call, err error) int {
	if err == nil {
		return http.StatusOK
	}
	if errors.Is(err, ErrHistoryUnavailable) {
		err = newError(http.StatusServiceUnavailable, "unavailable", "%v", err)
	}
	refusal, isRefusal := errors.AsType[*client.Error](err)
	if c.ctx.Err() != nil || errors.Is(err, errClientClosed) {
		c.hasHeader = true // The response is aborted.
		return statusClientClosed
	} else if !isRefusal {
		s.Logger.Error("API request failed", "token", c.token.GetName(), "error", err)
		refusal = newError(http.StatusInternalServerError, "internal", "the request failed: see this center node's log")
	}
	if !c.hasHeader {
		switch refusal.StatusCode {
		case http.StatusUnauthorized:
			c.response.Header().Set("WWW-Authenticate", "Bearer")
		case http.StatusTooManyRequests, http.StatusServiceUnavailable:
			c.response.Header().Set("Retry-After", "1")
		}
		c.response.Header().Del("Content-Disposition")
		c.writeHeader(refusal.StatusCode, jsonContentType)
		_ = json.NewEncoder(c.response).Encode(refusal) // A write error has no recipient.
	}
	return refusal.StatusCode
}

func (c *call) writeHeader(statusCode int, contentType string) {
	header := c.response.Header()
	header.Set("Content-Type", contentType)
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	c.response.WriteHeader(statusCode)
}

// Write sends part of the body, and holds no worker while it waits for the client.
func (c *call) Write(data []byte) (int, error) {
	if !c.hasHeader {
		c.hasHeader = true
		c.writeHeader(http.StatusOK, c.contentType)
	}
	c.lease.releaseWorker()
	controller := http.NewResponseController(c.response)
	// The buffer passes a large row through whole, and writeTimeout is for writeSize bytes.
	for byteCount := 0; ; {
		deadlineErr := controller.SetWriteDeadline(time.Now().Add(writeTimeout))
		partSize, err := c.response.Write(data[byteCount:min(byteCount+writeSize, len(data))])
		// With HTTP/2, a deadline would end the response even while no write is in progress.
		err = errors.Join(deadlineErr, err, controller.Flush(), controller.SetWriteDeadline(time.Time{}))
		if byteCount += partSize; err != nil {
			return byteCount, errors.Join(errClientClosed, err)
		} else if byteCount == len(data) {
			return byteCount, c.lease.acquireWorker(c.ctx)
		}
	}
}

// sendBody sends status 200 at once, so that the client does not hedge a long
// query to another node, and then the output of writeBody.
func (c *call) sendBody(contentType string, writeBody func(io.Writer) error) error {
	if c.contentType = contentType; !c.readsDamagedSegment {
		if _, err := c.Write(nil); err != nil {
			return err
		}
	}
	buffer := bufferPool.Get().(*bufio.Writer)
	defer bufferPool.Put(buffer)
	buffer.Reset(c)
	if err := writeBody(buffer); err != nil {
		return err
	}
	if err := buffer.Flush(); err != nil {
		return err
	}
	// The server has yet to write the end of the body.
	return http.NewResponseController(c.response).SetWriteDeadline(time.Now().Add(writeTimeout))
}

// rowSource passes rows to emit, which does not retain them. It returns the cursor
// of the next page, or "" after the last row.
type rowSource[Row any] func(emit func(*Row) error) (nextCursor string, err error)

// sendPage streams rows as one JSON object.
func sendPage[Row any](c *call, source rowSource[Row]) error {
	return c.sendPageObject(func(output io.Writer) (string, error) {
		writer, separator := export.NewJSONLinesWriter[Row](output), ""
		return source(func(row *Row) error {
			fmt.Fprint(output, separator)
			separator = ","
			return writer.Write(row)
		})
	})
}

// sendEncodedPage is sendPage for rows that are already JSON.
func sendEncodedPage(c *call, rows [][]byte, nextCursor string) error {
	return c.sendPageObject(func(output io.Writer) (string, error) {
		for index, row := range rows {
			if index > 0 {
				_, _ = io.WriteString(output, ",")
			}
			_, _ = output.Write(row)
		}
		return nextCursor, nil
	})
}

// sendPageObject passes a bufio.Writer to writeRows, so the last write reports any earlier error.
func (c *call) sendPageObject(writeRows func(io.Writer) (nextCursor string, err error)) error {
	return c.sendBody(jsonContentType, func(output io.Writer) error {
		fmt.Fprint(output, `{"rows":[`)
		nextCursor, err := writeRows(output)
		if err == nil {
			_, err = fmt.Fprintf(output, "],\"next_cursor\":%q}\n", nextCursor)
		}
		return err
	})
}

// sendFile streams rows in an export format.
func sendFile[Row any](
	c *call, format *export.Format, baseName string, newWriter func(io.Writer) export.Writer[Row],
	source rowSource[Row],
) error {
	c.response.Header().Set("Content-Disposition", "attachment; filename="+baseName+format.Extension)
	return c.sendBody(format.ContentType, func(output io.Writer) error {
		writer := newWriter(output)
		if _, err := source(writer.Write); err != nil {
			return err
		}
		return writer.Close()
	})
}
