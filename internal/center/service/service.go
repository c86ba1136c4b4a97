// Package service is the center's logic around the ledger: it turns requests into
// commands, and the results of commands into responses. It reads no clock, opens
// no socket and starts no goroutine, so a seeded simulation can run it.
//
// All costly cryptography happens here, on the proposing node and before the
// proposal, so that the apply loop of every node stays short: see
// journal/decryption-placement.md.
package service

import (
	"context"
	"sync"

	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/repair"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// Config holds the parameters of New. Only Deployment and Secrets are required.
type Config struct {
	Deployment *deployment.Deployment
	Secrets    config.CenterSecrets
	// ForEach calls run for each index below count, possibly in parallel, and returns when
	// all calls have. All costly work passes through it, and no call is nested. The default is a loop.
	ForEach func(class admission.Class, count int, run func(index int))
	// Clock belongs to the center node Node. Without it, the status has no clock findings.
	Clock *clock.Clock
	Node  uint32
	// Repairs, if not nil, adds its findings to the status.
	Repairs *repair.Controller
	// The default SecretCache is in memory.
	SecretCache SecretCache
	// NewEpoch instantiates a scheme. The default is schemes.NewEpoch.
	NewEpoch func(scheme.Params) (scheme.Epoch, error)
}

// Service is one center node's ledger and key caches. It is safe for concurrent use.
type Service struct {
	// LeaderReports has its own lock, and is not part of the ledger.
	LeaderReports LeaderReports

	config       Config
	signer       outcome.Signer
	ledger       *ledger.Ledger
	keys         keyCache
	feed         feedIndex
	measurements measurementStore
	storage      storageReports
	// ownClockNotices are from fog nodes, and peerClockNotices from the other center nodes.
	ownClockNotices, peerClockNotices clockNoticeLog
	moves                             moveIndex
	rosters                           ledger.RosterIndex
	enrolledCounts                    ledger.EnrolledCounts
	// copyCiphers maps a key serial to its cipher.AEAD.
	copyCiphers sync.Map
}

// ProposeFunc commits a command and returns its result once it is applied locally.
// If the ledger rejects the command, the error is its *ledger.Rejection.
type ProposeFunc func(ctx context.Context, command *ledgerpb.Command) (*ledger.Result, error)

// New returns a service with an empty ledger.
func New(c Config) *Service {
	if c.ForEach == nil {
		c.ForEach = func(_ admission.Class, count int, run func(int)) { ledger.RunInOrder(count, run) }
	}
	if c.SecretCache == nil {
		c.SecretCache = &memorySecretCache{}
	}
	if c.NewEpoch == nil {
		c.NewEpoch = schemes.NewEpoch
	}
	signer := outcome.Signer{Deployment: c.Deployment, Key: c.Secrets.Signing}
	for _, previous := range c.Secrets.Previous {
		signer.PreviousKeys = append(signer.PreviousKeys, previous.Signing)
	}
	machine := ledger.New(signer)
	machine.ForEach = func(count int, run func(int)) { c.ForEach(admission.Operator, count, run) }
	s := &Service{
		config: c, signer: signer, ledger: machine,
		keys: keyCache{entries: make(map[epochID]*keyCacheEntry)},
	}
	s.LeaderReports.service = s
	return s
}

// Ledger returns the state machine to which the node's log is applied.
func (s *Service) Ledger() *ledger.Ledger { return s.ledger }

// Signer returns the signer of outcomes.
func (s *Service) Signer() outcome.Signer { return s.signer }

// getSecrets returns the keys of a serial that a roster in the ledger has.
func (s *Service) getSecrets(serial uint16) config.CenterSecrets {
	return s.config.Secrets.ListSerials()[serial]
}

// runEach is runInClass for an operator's request.
func (s *Service) runEach(count int, run func(index int) error) error {
	return s.runInClass(admission.Operator, count, run)
}

// runInClass is Config.ForEach for a function that can fail. It returns the error with the lowest index.
func (s *Service) runInClass(class admission.Class, count int, run func(index int) error) error {
	errs := make([]error, count)
	s.config.ForEach(class, count, func(index int) { errs[index] = run(index) })
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}
