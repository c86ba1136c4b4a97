package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/trust"
)

const (
	neighborhoodsPerSubstation = 4
	// Meters of different neighborhoods share epoch keys, which saves the benchmark's time and no command's.
	epochKeyCount = 1 << 14
	idFormat      = "8712345%011d"
)

// fleet derives each meter from its serial number.
type fleet struct {
	root   trust.RootID
	random *rand.Rand
	// firstSerials has the first of each neighborhood's consecutive meters, and then their count.
	firstSerials []int
	// successors maps a swapped meter to the new one.
	successors map[int]int
	epochKeys  []keys.Public
}

func newFleet(neighborhoodCount int) *fleet {
	f := &fleet{random: rand.New(rand.NewPCG(1, 1)), firstSerials: []int{0}, successors: map[int]int{}}
	for number, size := 0, 0; number < neighborhoodCount; number++ {
		if size = 1000 - size; number%2 == 0 {
			size = 100 + f.random.IntN(801)
		}
		f.firstSerials = append(f.firstSerials, f.firstSerials[number]+size)
	}
	for index := range epochKeyCount {
		f.epochKeys = append(f.epochKeys, deriveKey(-1-index).Public())
	}
	return f
}

// loadSwaps reads the root, and the swaps of earlier runs.
func (f *fleet) loadSwaps() {
	f.root = schemetest.Must(deploymentfile.LoadRoot("authority/root.yaml")).ComputeID()
	if stored, err := os.ReadFile("swaps.json"); err == nil {
		requireNoError(json.Unmarshal(stored, &f.successors))
	}
}

func deriveKey(serial int) *keys.Private {
	seed := sha256.Sum256(fmt.Append(nil, serial))
	return schemetest.Must(keys.NewPrivate(seed[:]))
}

func formatID(serial int) string { return fmt.Sprintf(idFormat, serial) }

func parseID(id string) (serial int) {
	schemetest.Must(fmt.Sscanf(id, idFormat, &serial))
	return serial
}

func (f *fleet) countMeters() int { return f.firstSerials[len(f.firstSerials)-1] }

func (f *fleet) listNeighborhoods() (ids []string) {
	for number := range len(f.firstSerials) - 1 {
		ids = append(ids, fmt.Sprint("n", number))
	}
	return ids
}

// getEpochKey differs between the meters and the epochs of one neighborhood.
func (f *fleet) getEpochKey(serial int, epoch uint16) keys.Public {
	if serial >= f.countMeters() {
		return deriveKey(-epochKeyCount - 100*serial - int(epoch)).Public()
	}
	return f.epochKeys[(serial+1000*int(epoch))%epochKeyCount]
}

func (f *fleet) makeRecord(serial int) identity.Record {
	return identity.NewRecord(deriveKey(serial), f.root, f.getEpochKey(serial, 1))
}

func formatRow(serial, neighborhood int, key keys.Public) string {
	substation := neighborhood / neighborhoodsPerSubstation
	return fmt.Sprintf("%s,n%d,f%d,s%[3]d,%s\n", formatID(serial), neighborhood, substation, key)
}

// writeFirstFiles writes meters.csv and substations.csv, and the enrollment records to records.
func (f *fleet) writeFirstFiles(records io.Writer) error {
	substations, count := []byte("substation,ip_address,failure_domain\n"), len(f.firstSerials)-1
	for index := range max((count+neighborhoodsPerSubstation-1)/neighborhoodsPerSubstation, 3) {
		substations = fmt.Appendf(substations, "s%d,127.1.%d.%d,d%[1]d\n", index, index/250, 1+index%250)
	}
	fmt.Fprintln(records, "public_key")
	return errors.Join(os.WriteFile("substations.csv", substations, 0o644),
		atomicfile.Stream("meters.csv", 0o644, func(meters io.Writer) error {
			fmt.Fprintln(meters, "meter,neighborhood,feeder,substation,public_key")
			var group errgroup.Group
			group.SetLimit(runtime.GOMAXPROCS(0))
			previousDone := make(chan struct{})
			close(previousDone)
			for number := range count {
				turn, done := previousDone, make(chan struct{})
				previousDone = done
				group.Go(func() error {
					defer close(done)
					var recordRows, meterRows []byte
					for serial := f.firstSerials[number]; serial < f.firstSerials[number+1]; serial++ {
						record := f.makeRecord(serial)
						recordRows = fmt.Appendln(recordRows, record)
						meterRows = append(meterRows, formatRow(serial, number, record.Key)...)
					}
					<-turn
					_, err := records.Write(recordRows)
					_, metersErr := meters.Write(meterRows)
					return errors.Join(err, metersErr)
				})
			}
			return group.Wait()
		}))
}

// swapMeters replaces count random meters in meters.csv, writes the new ones to records.csv, and returns the
// neighborhood of each.
func (f *fleet) swapMeters(count int) (neighborhoodIDs []string) {
	rowByID, records := map[string]string{}, []byte("public_key\n")
	for len(rowByID) < count {
		if serial := f.random.IntN(f.countMeters()); f.successors[serial] == 0 {
			f.successors[serial] = f.countMeters() + len(f.successors)
			next, _ := slices.BinarySearch(f.firstSerials, serial+1)
			record := f.makeRecord(f.successors[serial])
			rowByID[formatID(serial)] = formatRow(f.successors[serial], next-1, record.Key)
			records, neighborhoodIDs = fmt.Appendln(records, record), append(neighborhoodIDs, fmt.Sprint("n", next-1))
		}
	}
	requireNoError(os.WriteFile("records.csv", records, 0o644))
	requireNoError(os.WriteFile("swaps.json", schemetest.Must(json.Marshal(f.successors)), 0o644))
	previous := schemetest.Must(os.Open("meters.csv"))
	defer previous.Close()
	requireNoError(atomicfile.Stream("meters.csv", 0o644, func(output io.Writer) error {
		scanner, writer := bufio.NewScanner(previous), bufio.NewWriter(output)
		for scanner.Scan() {
			if id, _, _ := bytes.Cut(scanner.Bytes(), []byte(",")); rowByID[string(id)] != "" {
				fmt.Fprint(writer, rowByID[string(id)])
			} else {
				fmt.Fprintln(writer, scanner.Text())
			}
		}
		return errors.Join(scanner.Err(), writer.Flush())
	}))
	return neighborhoodIDs
}
