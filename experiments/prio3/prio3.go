// Package prio3 runs CIRCL's Prio3Sum for 21-bit readings, the peer against which
// fog CPU per report is compared. Unlike fogsum, Prio3 proves that each reading is
// in range, and needs two aggregators that do not collude. See journal/prio3.md.
package prio3

import (
	"crypto/rand"

	"github.com/cloudflare/circl/vdaf/prio3/sum"
)

const (
	aggregatorCount = 2
	// MaxReading is the largest valid reading.
	MaxReading = 1<<21 - 1
)

// Report is what one client sends.
type Report struct {
	Nonce       sum.Nonce
	PublicShare sum.PublicShare
	InputShares []sum.InputShare
}

// Aggregators is both aggregators in one process, without I/O or encryption.
type Aggregators struct {
	protocol    *sum.Sum
	verifyKey   sum.VerifyKey
	shares      [aggregatorCount]sum.AggShare
	reportCount uint
}

// NewAggregators returns aggregators with a sum of zero.
func NewAggregators() (*Aggregators, error) {
	protocol, err := sum.New(aggregatorCount, MaxReading, []byte("fogsum"))
	if err != nil {
		return nil, err
	}
	a := &Aggregators{protocol: protocol, shares: [...]sum.AggShare{protocol.AggregateInit(), protocol.AggregateInit()}}
	rand.Read(a.verifyKey[:])
	return a, nil
}

// ShardReading is the client's work.
func (a *Aggregators) ShardReading(reading uint64) (report Report, err error) {
	params := a.protocol.Params()
	randomness := make([]byte, params.RandSize())
	rand.Read(randomness)
	rand.Read(report.Nonce[:])
	report.PublicShare, report.InputShares, err = a.protocol.Shard(reading, &report.Nonce, randomness)
	return report, err
}

// AddReport is both aggregators' work for one report: verify, then accumulate.
func (a *Aggregators) AddReport(report *Report) error {
	var states [aggregatorCount]*sum.PrepState
	var prepShares [aggregatorCount]sum.PrepShare
	for index := range uint8(aggregatorCount) {
		state, prepShare, err := a.protocol.PrepInit(&a.verifyKey, &report.Nonce, index, report.PublicShare,
			report.InputShares[index])
		if err != nil {
			return err
		}
		states[index], prepShares[index] = state, *prepShare
	}
	message, err := a.protocol.PrepSharesToPrep(prepShares[:])
	if err != nil {
		return err
	}
	for index, state := range states {
		outputShare, err := a.protocol.PrepNext(state, message)
		if err != nil {
			return err
		}
		a.protocol.AggregateUpdate(&a.shares[index], outputShare)
	}
	a.reportCount++
	return nil
}

// ComputeTotal returns the sum of the added readings.
func (a *Aggregators) ComputeTotal() (uint64, error) {
	total, err := a.protocol.Unshard(a.shares[:], a.reportCount)
	if err != nil {
		return 0, err
	}
	return *total, nil
}
