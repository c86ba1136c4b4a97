"""The label gate of docs/protocol.md, on the timeline of time.monotonic."""

import math
import time
from typing import NamedTuple


class HeldReading(NamedTuple):
    # The Wh and any varh, or None for a report that a premature ack has returned.
    values: list[int] | None
    closed_s: float


class Gate:
    def __init__(self, interval_s: float) -> None:
        self.interval_s, self.tolerance_s = interval_s, max(interval_s / 2, 10)
        self.coverage_s = 1344 * self.tolerance_s
        # The center's time was anchor_time_s at anchor_s on the timeline.
        self.anchor_s, self.anchor_time_s = -math.inf, 0.0
        self.held: dict[int, HeldReading] = {}
        # The stamps of the released readings, by interval.
        self.stamps: dict[int, float] = {}

    def needs_anchor(self) -> bool:
        return time.monotonic() - self.anchor_s > self.coverage_s / 14

    def set_anchor(self, center_time_s: float, requested_s: float) -> bool:
        """Takes the time in a reply that has just arrived, and returns False if it took too long."""
        round_trip_s = time.monotonic() - requested_s
        if round_trip_s > self.tolerance_s / 2:
            return False
        self.anchor_s, self.anchor_time_s = requested_s + round_trip_s / 2, center_time_s
        return True

    def hold_reading(self, interval: int, reading: HeldReading) -> None:
        """Replaces any other reading of interval, whatever its value."""
        self.held[interval] = reading

    def return_report(self, interval: int) -> None:
        self.held[interval], self.anchor_s = HeldReading(None, self.stamps[interval]), -math.inf

    def measure_error(self, interval: int) -> float:
        return (interval + 1) * self.interval_s - (self.anchor_time_s + self.held[interval].closed_s - self.anchor_s)

    def is_verified(self, interval: int) -> bool:
        is_covered = abs(self.held[interval].closed_s - self.anchor_s) <= self.coverage_s
        return is_covered and abs(self.measure_error(interval)) <= self.tolerance_s

    def release_readings(self) -> list[tuple[int, HeldReading]]:
        released = [(interval, self.held.pop(interval)) for interval in sorted(self.held) if self.is_verified(interval)]
        self.stamps |= {interval: reading.closed_s for interval, reading in released}
        return released
