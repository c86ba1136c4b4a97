"""Converts times, and waits for them."""

import time
from datetime import datetime, timezone


def format_time(unix_s):
    return datetime.fromtimestamp(unix_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def wait_until(predicate, timeout_s, period_s=0.2):
    """Reports whether predicate became true within timeout_s."""
    deadline = time.time() + timeout_s
    while not (result := predicate()) and time.time() < deadline:
        time.sleep(period_s)
    return bool(result)


class Clock:
    """An index counts intervals from the first of the deployment. It may be negative, or have a fraction."""

    def __init__(self, interval_s):
        self.interval_s = interval_s
        self.schedule_first_interval(0)

    def schedule_first_interval(self, lead_s):
        self.first_interval = int(time.time() + lead_s) // self.interval_s + 1

    def get_index(self):
        return time.time() / self.interval_s - self.first_interval

    def get_open_index(self):
        return int(self.get_index() // 1)

    def count_intervals(self, days):
        return days * 86400 // self.interval_s

    def get_start(self, index):
        return (self.first_interval + index) * self.interval_s

    def format_start(self, index):
        return format_time(round(self.get_start(index)))

    def sleep_until(self, index, delay_s=0.02):
        """Sleeps until delay_s after the start of index, which is the close of index - 1."""
        time.sleep(max(self.get_start(index) + delay_s - time.time(), 0))

    def sleep_intervals(self, count):
        time.sleep(count * self.interval_s)
