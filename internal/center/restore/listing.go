package restore

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// WriteListing describes the archive at path: its snapshots, its operator changes and its last entries. It
// reads all of them, and returns an error if a restore without Options.UntilIndex would fail for a lack of one.
func WriteListing(output io.Writer, path string) (lastErr error) {
	catalog, err := archive.ReadCatalog(path)
	if err != nil {
		return err
	}
	var last *archive.Generation
	for _, g := range catalog.Generations {
		fmt.Fprintf(output, "Generation %d\n", g.Number)
		for position, index := range g.SnapshotIndexes {
			fmt.Fprintf(output, "  %d  snapshot\n", index)
			snapshotErr := g.VerifySnapshot(index)
			if snapshotErr != nil {
				fmt.Fprintf(output, "  %v\n", snapshotErr)
			}
			var untilIndex uint64
			if position+1 < len(g.SnapshotIndexes) {
				untilIndex = g.SnapshotIndexes[position+1]
			}
			logErr := writeEntries(output, g, index, untilIndex)
			if logErr != nil {
				fmt.Fprintf(output, "  %v\n", logErr)
			}
			// A restore starts from the last valid snapshot of the last generation.
			if snapshotErr == nil || position == 0 {
				lastErr = snapshotErr
			}
			lastErr, last = cmp.Or(lastErr, logErr), g
		}
	}
	if last == nil || lastErr != nil {
		return lastErr
	}
	return catalog.CheckEnd(archive.Position{Generation: last.Number, Index: last.FindLastIndex()})
}

// writeEntries describes the entries after afterIndex, up to untilIndex unless that is 0.
func writeEntries(output io.Writer, g *archive.Generation, afterIndex, untilIndex uint64) error {
	lastIndex, lastTime := afterIndex, ""
	for entry, err := range g.ReadLog(afterIndex) {
		if err != nil {
			return err
		}
		command := parseCommand(entry)
		if lastIndex = entry.Index; command != nil {
			lastTime = time.UnixMilli(command.NowUnixMs).UTC().Format(time.RFC3339) + "  "
		}
		if change := command.GetChange(); change != nil {
			fmt.Fprintf(output, "  %d  %schange: %s\n", entry.Index, lastTime, describeChange(change))
		}
		if entry.Index == untilIndex {
			return nil
		}
	}
	fmt.Fprintf(output, "  %d  %slast entry\n", lastIndex, lastTime)
	return nil
}

// describeChange names the fields of a change, which the ledger may have rejected.
func describeChange(upload *ledgerpb.Upload) string {
	var request rpc.ApplyRequest
	if upload.Index > 0 || proto.Unmarshal(upload.Part, &request) != nil {
		return fmt.Sprintf("%d parts", upload.Index+1)
	}
	var names []string
	message := request.ProtoReflect()
	for position := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(position); {
		case !message.Has(field) || field.Name() == "audit_records":
		case field.IsList():
			names = append(names, fmt.Sprintf("%s (%d)", field.Name(), message.Get(field).List().Len()))
		default:
			names = append(names, string(field.Name()))
		}
	}
	return strings.Join(names, ", ")
}
