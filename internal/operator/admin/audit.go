package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// AuditFilter selects audit records. Its zero value selects all.
type AuditFilter struct {
	From, To time.Time
	// Actor is a whole actor, or its part before or after the colon.
	Actor, Action string
}

func (f AuditFilter) isSelected(record *rpc.AuditRecord) bool {
	names := append(strings.SplitN(record.Actor, ":", 2), record.Actor, "")
	return (f.Action == "" || strings.EqualFold(f.Action, record.Action)) &&
		slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, f.Actor) })
}

// ScanAudit passes the selected records to visit, in their order.
func (c *Client) ScanAudit(ctx context.Context, filter AuditFilter, visit func(*rpc.AuditRecord) error) error {
	version, err := c.GetClusterVersion(ctx)
	if err != nil {
		return err
	} else if err := version.Require(clusterversion.V5, "the audit log"); err != nil {
		return err
	}
	request := &rpc.ListAuditRequest{FromUnixMs: filter.From.UnixMilli(), After: &rpc.AuditPosition{}}
	if !filter.To.IsZero() {
		request.ToUnixMs = max(filter.To.UnixMilli(), 1)
	}
	for request.After != nil {
		page, err := callUnary(ctx, c, rpcgrpc.AdminClient.ListAudit, request)
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			if !filter.isSelected(record) {
				continue
			} else if err := visit(record); err != nil {
				return err
			}
		}
		request.After = page.Next
	}
	return nil
}

// auditLineFormat has fixed widths, because the log is printed as it arrives.
const auditLineFormat = "%-20s  %-22s  %-17s  %s\n"

// WriteAuditHeading precedes WriteAuditText.
func WriteAuditHeading(output io.Writer) error {
	_, err := fmt.Fprintf(output, auditLineFormat, "TIME", "ACTOR", "ACTION", "VALUES")
	return err
}

// WriteAuditText writes a line for a record, or for each value of a change, so that a search shows its actor.
func WriteAuditText(output io.Writer, record *rpc.AuditRecord) error {
	lines := record.Values
	if record.Action != "change" || len(lines) == 0 {
		lines = []string{cmp.Or(strings.Join(lines, " "), "-")}
	}
	for _, line := range lines {
		if _, err := fmt.Fprintf(output, auditLineFormat, formatTime(time.UnixMilli(record.UnixMs)), record.Actor,
			record.Action, line); err != nil {
			return err
		}
	}
	return nil
}

// WriteAuditJSON writes a record as one line.
func WriteAuditJSON(output io.Writer, record *rpc.AuditRecord) error {
	return json.NewEncoder(output).Encode(struct {
		Sequence    uint64    `json:"sequence"`
		History     uint64    `json:"history"`
		Time        time.Time `json:"time"`
		Actor       string    `json:"actor"`
		Certificate string    `json:"certificate,omitempty"`
		Address     string    `json:"address,omitempty"`
		Action      string    `json:"action"`
		Values      []string  `json:"values"`
	}{
		record.Position.GetSequence(), record.Position.GetHistory(), time.UnixMilli(record.UnixMs).UTC(), record.Actor,
		record.Certificate, record.Address, record.Action, append([]string{}, record.Values...),
	})
}

// TabulateOperators lists the operators of directory.
func TabulateOperators(directory *provision.Directory) (*Table, error) {
	operators, err := directory.ListOperators()
	table := &Table{columns: []string{"operator", "name", "certificate", "expires"}}
	for _, operator := range operators {
		table.addRow(operator.Identity.String(), pki.GetName(operator.Certificate),
			pki.ComputeFingerprint(operator.Certificate), formatTime(operator.Certificate.NotAfter))
	}
	return table, err
}
