package inventory

import (
	"errors"
	"fmt"
	"strings"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

var radioColumns = []table.Column{
	{Name: "rate_kbps", Aliases: []string{"rate_kbit_s", "bandwidth_kbps"}, Optional: true},
	{Name: "frame_overhead_bytes", Aliases: []string{"frame_overhead"}, Optional: true},
	{Name: "multicast_group", Optional: true},
	{Name: "multicast_cost", Optional: true},
	{Name: "nat", Optional: true},
}

// parseRadio gives an empty cell its default. The frame overhead and the multicast
// cost have one only where they matter, so that a row without settings has none.
// Its errors lack the row number, which readRows adds.
func parseRadio(row table.Row) (radio provision.Radio, err error) {
	if row.Text("rate_kbps") != "" {
		kbps, err := row.ParseNumber("rate_kbps")
		if err != nil {
			return radio, errors.Unwrap(err)
		}
		if radio.BitsPerSecond, err = provision.ConvertRate(kbps); err != nil {
			return radio, err
		}
		radio.FrameOverheadBytes = provision.DefaultFrameOverheadBytes
	}
	if radio.MulticastGroup, err = provision.ParseMulticastGroup(row.Text("multicast_group")); err != nil {
		return radio, err
	}
	if radio.MulticastGroup != "" {
		radio.MulticastCost = provision.DefaultMulticastCost
	}
	switch text := row.Text("nat"); strings.ToLower(text) {
	case "yes", "y", "true", "1":
		radio.HasNAT = true
	case "no", "n", "false", "0", "":
	default:
		return radio, fmt.Errorf("nat is %q, expected yes or no", text)
	}
	return radio, errors.Join(
		parseOptionalInteger(row, "frame_overhead_bytes", 0, rpc.MaxFrameOverheadBytes, &radio.FrameOverheadBytes),
		parseOptionalInteger(row, "multicast_cost", 1, rpc.MaxMulticastCost, &radio.MulticastCost))
}

func parseOptionalInteger(row table.Row, column string, minimum, maximum int64, destination *uint32) error {
	if row.Text(column) == "" {
		return nil
	}
	value, err := row.ParseInteger(column, minimum, maximum)
	*destination = uint32(value)
	return errors.Unwrap(err)
}
