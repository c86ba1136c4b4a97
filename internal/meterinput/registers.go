package meterinput

// The rule for P1 registers: each telegram is compared with the last accepted one. No register may decrease, or rise
// faster than the largest load. A register that breaks the rule stays faulty while it keeps its value, because a
// stuck register would otherwise read as zero consumption. No value is ever corrected or estimated.

import (
	"errors"
	"slices"
	"time"
)

// registerLag is the time by which a register may trail its telegram's arrival: one period of DSMR 4.
const registerLag = 10 * time.Second

var (
	errFaultyRegister = errors.New("a register has decreased or jumped, and has not counted since; if its value " +
		"is right, start once with --accept-registers")
	errNewBaseline = errors.New("a register decreased or jumped within it")
	errOtherMeter  = errors.New("the telegrams at its start and its close may be of different meters")
	errNoStart     = errors.New("no telegram was accepted at its start")
)

// register is the state of one register.
type register struct {
	// acceptedWh is the last value that kept the rule, at acceptedAt on the raw timer. isFaulty means that the latest
	// value breaks it.
	acceptedWh int64
	acceptedAt time.Duration
	isFaulty   bool
	// priorWh is acceptedWh as it was before the latest telegram. A return to it ends a spike of one telegram, which
	// would otherwise leave an idle register faulty for ever.
	priorWh int64
}

// registerChecker decides which telegrams are accepted.
type registerChecker struct {
	// maxWhPerSecond is the largest load.
	maxWhPerSecond float64
	registers      []register
	// saved is what an earlier process, or this one, has stored.
	saved *savedRegisters
}

func listRegisters(a *arrival) []int64 { return slices.Concat(a.ImportWh, a.ExportWh) }

// isSameMeter is false after a silence if the telegrams have no identifier, because a swap looks the same.
func isSameMeter(a, b *arrival) bool {
	return a.Model == b.Model && a.EquipmentID == b.EquipmentID &&
		len(a.ImportWh) == len(b.ImportWh) && len(a.ExportWh) == len(b.ExportWh) &&
		(a.EquipmentID != "" || a.silenceCount == b.silenceCount)
}

func (c *registerChecker) canFollow(earlierWh, laterWh int64, elapsed time.Duration) bool {
	return laterWh >= earlierWh && float64(laterWh-earlierWh) <= c.maxWhPerSecond*(elapsed+registerLag).Seconds()
}

// checkTelegram reports whether next, which follows previous or nil, is accepted. If discontinuity is not nil, no
// reading may be the difference between a telegram before next and one from it on.
func (c *registerChecker) checkTelegram(previous, next *arrival) (isAccepted bool, discontinuity error) {
	registersWh := listRegisters(next)
	if previous == nil || !isSameMeter(previous, next) {
		c.registers = nil
		for index, wh := range registersWh {
			c.registers = append(c.registers, c.restoreRegister(next, index, wh))
		}
		return !c.hasFaultyRegister(), errOtherMeter
	}
	elapsed := next.readAt - previous.readAt
	for index, previousWh := range listRegisters(previous) {
		old, wh := c.registers[index], registersWh[index]
		updated := register{acceptedWh: wh, acceptedAt: next.readAt, priorWh: old.acceptedWh}
		switch {
		case wh == old.acceptedWh || wh == old.priorWh:
		case old.isFaulty && wh != previousWh && c.canFollow(previousWh, wh, elapsed):
			// It counts from a new value, as after a rollover.
			updated.priorWh, discontinuity = wh, errNewBaseline
		case old.isFaulty && wh == previousWh || !c.canFollow(old.acceptedWh, wh, next.readAt-old.acceptedAt):
			updated.acceptedWh, updated.acceptedAt, updated.isFaulty = old.acceptedWh, old.acceptedAt, true
		case !c.canFollow(old.acceptedWh, wh, elapsed):
			// It has counted during its fault, and may now be idle until its tariff returns. No telegram has shown
			// that rise, so it is in no reading.
			updated.priorWh, discontinuity = wh, errNewBaseline
		}
		c.registers[index] = updated
	}
	return !c.hasFaultyRegister(), discontinuity
}

// restoreRegister returns the state of a register in the first telegram of a meter. The age of c.saved is unknown,
// and is taken as refreshPeriod: the largest load uses more in that time than a home does in a year.
func (c *registerChecker) restoreRegister(first *arrival, index int, wh int64) register {
	if s := c.saved; first.EquipmentID != "" && s.Meter == formatIdentity(first) && index < len(s.AcceptedWh) {
		faultyWh, wasFaulty := s.FaultyWh[index]
		if savedWh := s.AcceptedWh[index]; wasFaulty && wh == faultyWh || !c.canFollow(savedWh, wh, refreshPeriod) {
			return register{
				acceptedWh: savedWh, acceptedAt: first.readAt - refreshPeriod, priorWh: savedWh, isFaulty: true,
			}
		}
	}
	return register{acceptedWh: wh, acceptedAt: first.readAt, priorWh: wh}
}

func (c *registerChecker) hasFaultyRegister() bool {
	return slices.ContainsFunc(c.registers, func(r register) bool { return r.isFaulty })
}

// isConfirmed reports whether next follows from candidate, so that a spike at a close is in no reading.
func (c *registerChecker) isConfirmed(candidate, next *arrival) bool {
	return isSameMeter(candidate, next) && !next.Time.Before(candidate.Time) &&
		slices.EqualFunc(listRegisters(candidate), listRegisters(next), func(earlierWh, laterWh int64) bool {
			return c.canFollow(earlierWh, laterWh, next.readAt-candidate.readAt)
		})
}
