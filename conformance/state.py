"""A meter's keys and records, and the rules of docs/protocol.md that it must enforce on them."""

import time

from deployment import Deployment
from epoch import AnsweredSet, Epoch
from primitives import KeyPair, ProtocolError, generate_key_pair, require
from roster import Roster, verify_amendment


class State:
    def __init__(self, deployment: Deployment, identity: KeyPair, unused_key: KeyPair) -> None:
        self.deployment, self.identity, self.unused_key = deployment, identity, unused_key
        # By epoch: its late key until it is installed, and then the former unused key.
        self.spare_keys: dict[int, KeyPair] = {}
        self.retention = 672 if deployment.interval_s < 300 else int(7 * 86400 / deployment.interval_s)
        self.roster_version = self.latest_epoch = self.rank = 0
        self.successor_id = b""
        self.center_keys = deployment.center_keys
        self.epochs: dict[int, Epoch] = {}
        # These two outlive the erasure of their epochs.
        self.reported_intervals: set[int] = set()
        self.answered_sets: dict[int, AnsweredSet] = {}

    def get_open_interval(self) -> int:
        return int(time.time() // self.deployment.interval_s)

    def get_known_version(self, epoch_number: int) -> int:
        """Returns the version that a roster of epoch_number must exceed."""
        epoch = self.epochs.get(epoch_number)
        return epoch.roster.header.roster_version if epoch else self.roster_version

    def check_key_lifetime(self, roster: Roster, key_origin: int) -> None:
        lifetime_s = (roster.header.expiry_interval - key_origin) * self.deployment.interval_s
        require(lifetime_s <= 45 * 86400, f"the epoch key would be in use for {lifetime_s} s, expected at most 45 days")

    def take_key(self, roster: Roster) -> tuple[KeyPair, int]:
        """Returns the key of a new epoch, and its origin."""
        listed_key, origin = roster.entry.listed_key, roster.header.first_interval
        if roster.matches_key(self.unused_key):
            key, self.unused_key = self.unused_key, generate_key_pair()
            return key, origin
        for number, key in self.spare_keys.items():
            if number in self.epochs and roster.matches_key(key):
                return self.spare_keys.pop(number), origin
            if number == roster.header.epoch and roster.matches_key(key):
                self.spare_keys[number], self.unused_key = self.unused_key, generate_key_pair()
                return key, origin
        sharing = [epoch for epoch in self.epochs.values() if epoch.key.public == listed_key]
        require(len(sharing) > 0, "the listed key is neither the unused one nor that of a stored epoch")
        origin = min(origin, *(epoch.key_origin for epoch in sharing))
        self.check_key_lifetime(roster, origin)
        return sharing[0].key, origin

    def revoke_epochs(self, roster: Roster) -> None:
        """Erases the epochs of a lower rank that contradict roster, which lists the meter."""
        header, held = roster.header, self.epochs.get(roster.header.epoch)
        if header.certificate.rank > self.rank:
            self.roster_version = header.roster_version - 1
        numbers = [number for number in self.epochs if number >= header.epoch]
        if held and held.roster.header.committee_hash == header.committee_hash:
            try:
                verify_amendment(held.roster, roster)
                require(header.roster_version > held.roster.header.roster_version, "roster_version is stale")
                numbers = []
            except ProtocolError:
                numbers = [header.epoch]
        for number in numbers:
            if self.epochs[number].roster.header.certificate.rank < header.certificate.rank:
                for key in (self.epochs.pop(number).key, self.spare_keys.pop(number, None)):
                    if key and key.public == roster.entry.listed_key:
                        self.unused_key = key
                self.latest_epoch = max(self.epochs, default=0)

    def needs_roster(self, epoch_number: int, roster_version: int, rank: int) -> bool:
        epoch = self.epochs.get(epoch_number)
        stored_rank = epoch.roster.header.certificate.rank if epoch else self.rank
        return rank >= self.rank and (rank > stored_rank or roster_version > self.get_known_version(epoch_number))

    def has_fallback_epoch(self, interval: int) -> bool:
        """Returns whether an earlier epoch would be in force for interval if the present one were revoked."""
        headers = (epoch.roster.header for epoch in self.epochs.values())
        return sum(header.first_interval <= interval < header.expiry_interval for header in headers) > 1

    def install_roster(self, roster: Roster) -> Epoch:
        header, certificate = roster.header, roster.header.certificate
        require(certificate.rank >= self.rank, f"certificate rank {certificate.rank} is superseded")
        require(self.successor_id in (b"", certificate.successor_id), "the certificate lacks the pinned succession")
        self.revoke_epochs(roster)
        require(
            header.roster_version > self.get_known_version(header.epoch),
            f"roster_version {header.roster_version} is stale",
        )
        for stored in self.epochs.values():
            signed_time = min(stored.signed_time.get_interval(), stored.roster.header.expiry_interval)
            require(signed_time < header.expiry_interval, f"roster_version {header.roster_version} has expired")
        if epoch := self.epochs.get(header.epoch):
            verify_amendment(epoch.roster, roster)
            self.check_key_lifetime(roster, epoch.key_origin)
            roster.epoch_keys |= epoch.roster.epoch_keys
            epoch.set_roster(roster)
        else:
            require(header.epoch > self.latest_epoch, f"epoch {header.epoch} is stale")
            self.epochs[header.epoch] = epoch = Epoch(roster, *self.take_key(roster), self.deployment.interval_s)
            self.latest_epoch = header.epoch
        self.roster_version = max(self.roster_version, header.roster_version)
        self.rank, self.successor_id = certificate.rank, certificate.successor_id
        self.center_keys = max(self.center_keys, header.center_keys)
        elapsed_count = min(max(0, self.get_open_interval() - header.issued_interval), self.retention // 2)
        for stored in self.epochs.values():
            stored.signed_time.raise_to(header.issued_interval)
            stored.erasure_time.raise_to(header.issued_interval + elapsed_count)
        return epoch

    def get_end_interval(self, roster: Roster) -> int:
        header = roster.header
        later_starts = (epoch.roster.header.first_interval for key, epoch in self.epochs.items() if key > header.epoch)
        return min(header.expiry_interval, roster.entry.until_interval or header.expiry_interval, *later_starts)

    def erase_expired_epochs(self) -> None:
        stored_numbers = set(self.epochs)
        self.epochs = {
            number: epoch
            for number, epoch in self.epochs.items()
            if epoch.erasure_time.get_interval() < self.get_end_interval(epoch.roster) + self.retention
        }
        for number in stored_numbers - set(self.epochs):
            self.spare_keys.pop(number, None)

    def find_epoch(self, interval: int) -> Epoch:
        """Returns the epoch in force, or raises ProtocolError if the meter may not act for interval."""
        length_s = self.deployment.interval_s
        require((interval + 1) * length_s <= time.time() + max(length_s, 10), f"interval {interval} is in the future")
        started = [number for number, epoch in self.epochs.items() if epoch.roster.header.first_interval <= interval]
        require(len(started) > 0, f"no epoch is in force for interval {interval}")
        epoch = self.epochs[max(started)]
        require(interval < epoch.roster.header.expiry_interval, f"the roster has expired for interval {interval}")
        require(epoch.roster.entry.is_enrolled(interval), f"the meter is not enrolled for interval {interval}")
        return epoch

    def store_report(self, interval: int, values: list[int]) -> Epoch | None:
        """Returns None if the reading lacks the reactive energy that its epoch needs. That uses the interval too."""
        require(interval not in self.reported_intervals, f"interval {interval} is already reported")
        epoch = self.find_epoch(interval)
        self.reported_intervals.add(interval)
        if (report := epoch.encrypt_values(interval, values)) is None:
            return None
        epoch.unacked_intervals.add(interval)
        epoch.reports[interval] = report
        return epoch

    def store_answer(self, epoch: Epoch, interval: int, slots: list[int], authorization: bytes) -> bytes:
        set_hash = epoch.roster.hash_included_set(interval, slots)
        require(authorization == epoch.compute_authorization(interval, set_hash), "the authorization is invalid")
        answered = self.answered_sets.setdefault(interval, AnsweredSet(set_hash, slots))
        require(answered.set_hash == set_hash, f"interval {interval} was answered for another set")
        return epoch.compute_answer(interval, slots)
