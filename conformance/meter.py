"""The message exchanges of a meter and share holder with one request in flight."""

import itertools
import math
import secrets
import socket
import struct
import time
from collections.abc import Callable

from deployment import decode_route
from diagnosis import compute_diagnosis_payload
from epoch import Epoch
from link import MULTICAST_SLOT, Link, Message, Section, Status, Type, decode_included_slots, decode_listed_slots
from primitives import ProtocolError, encode_u32, require, sign_message
from roster import NO_KEY, Roster, decode_enrollment, encode_key_fields
from state import State

FINAL_STATUSES = (Status.INCLUDED, Status.EXCLUDED, Status.WITHHELD, Status.WRONG_EPOCH)


class Meter:
    def __init__(self, udp_socket: socket.socket, state: State, route: bytes, log_event: Callable[[str], None]) -> None:
        self.socket, self.state, self.deployment, self.log_event = udp_socket, state, state.deployment, log_event
        self.link = self.create_link(route)
        self.preferred_index = self.generation = self.confirmed_interval = 0
        self.needs_sync = True
        self.clock_origin_s = 0.0
        self.requested_intervals: set[int] = set()
        self.unacked_intervals: set[int] = set()

    def create_link(self, data: bytes) -> Link:
        route = decode_route(self.deployment.id, self.state.center_keys.signing, data)
        return Link(self.socket, self.state.identity, self.deployment.id, route)

    def get_cutoff_s(self) -> float:
        return self.link.route.cutoff_ms / 1000 or self.deployment.cutoff_s

    def handle_clock_step(self) -> None:
        """Lowers confirmed_interval if the wall clock has stepped back since the last call."""
        origin_s = time.time() - time.monotonic()
        step_s, self.clock_origin_s = self.clock_origin_s - origin_s, origin_s
        if step_s > self.get_cutoff_s():
            self.confirmed_interval -= math.ceil(step_s / self.deployment.interval_s)

    def confirm_roster(self) -> None:
        self.handle_clock_step()
        self.confirmed_interval = self.state.get_open_interval() + 1

    def handle_generation(self, generation: int) -> None:
        if generation == self.generation:
            self.confirm_roster()
        else:
            self.needs_sync = True

    def serve_datagram(self, timeout_s: float) -> Message | None:
        """Receives at most one valid message, answers it if it is a request, and returns it."""
        self.state.erase_expired_epochs()
        try:
            replica_index, message = self.link.receive_message(timeout_s)
            if message.type in (Type.ACK, Type.REPORT_REQUEST, Type.SYNC_REPLY):
                self.preferred_index = replica_index
            if reply := self.handle_message(message):
                self.link.send_message(replica_index, reply)
            return message
        except (ProtocolError, struct.error) as error:
            self.log_event(f"refused {error}")
        except TimeoutError:
            pass
        return None

    def handle_message(self, message: Message) -> Message | None:
        match message.type:
            case Type.PROBE:
                return message._replace(
                    type=Type.PROBE_REPLY, body=struct.pack(">8sQ", message.body, int(time.time() * 1000))
                )
            case Type.REPORT_REQUEST:
                return self.answer_report_request(message)
            case Type.SHARE_REQUEST:
                return self.answer_share_request(message)
            case Type.DIAGNOSIS_REQUEST:
                return self.answer_diagnosis_request(message)
            case Type.ACK:
                self.handle_ack(message)
        return None

    def get_epoch(self, message: Message) -> Epoch:
        require(message.epoch in self.state.epochs, f"epoch {message.epoch} is not installed")
        return self.state.epochs[message.epoch]

    def answer_report_request(self, request: Message) -> Message | None:
        interval, generation, expects_reading = struct.unpack_from(">IB?", request.body)
        self.handle_generation(generation)
        epoch = self.get_epoch(request)
        if request.slot == MULTICAST_SLOT:
            slots = decode_listed_slots(request.body[10:])
            if epoch.roster.slot not in slots:
                return None
            time.sleep(slots.index(epoch.roster.slot) * int.from_bytes(request.body[6:10], "big") / 1e6)
        if interval in epoch.reports:
            return epoch.build_report(interval)
        self.requested_intervals.add(interval)
        return epoch.build_message(Type.NO_REPORT, encode_u32(interval) + b"\0") if expects_reading else None

    def handle_ack(self, ack: Message) -> None:
        interval, status, generation = struct.unpack_from(">IBB", ack.body)
        self.handle_generation(generation)
        epoch = self.get_epoch(ack)
        has_slots = ack.slot == MULTICAST_SLOT and status == Status.INCLUDED
        if has_slots and epoch.roster.slot not in decode_listed_slots(ack.body[6:]):
            status = Status.EXCLUDED
        self.needs_sync |= status == Status.WRONG_EPOCH
        if status in (Status.NEED_OFFSETS, Status.OFFSETS_STORED):
            epoch.needs_offsets = status == Status.NEED_OFFSETS
        elif status in FINAL_STATUSES and interval in self.unacked_intervals and interval in epoch.reports:
            self.unacked_intervals.remove(interval)
            self.log_event(f"{Status(status).name.lower()} {interval}")

    def answer_share_request(self, request: Message) -> Message | None:
        interval, roster_version, authorization, slot_count = struct.unpack_from(">IH12sH", request.body)
        if roster_version > self.state.roster_version:
            self.needs_sync = True
            return None
        epoch = self.state.find_epoch(interval)
        require(request.epoch == epoch.roster.header.epoch, f"epoch {request.epoch} is not in force")
        require(epoch.roster.is_holder, f"the meter is not a holder in epoch {request.epoch}")
        slots = decode_included_slots(slot_count, request.body[20:])
        if not epoch.roster.epoch_keys.keys() >= set(slots):
            self.needs_sync = True
            return None
        payload = self.state.store_answer(epoch, interval, slots, authorization)
        self.log_event(f"answered {interval}")
        return epoch.build_message(Type.SHARE_RESPONSE, encode_u32(interval) + payload)

    def answer_diagnosis_request(self, request: Message) -> Message:
        try:
            payload = compute_diagnosis_payload(self.get_epoch(request), self.state.answered_set_hashes, request.body)
        except ProtocolError:
            payload = b""
        return request._replace(type=Type.DIAGNOSIS_RESPONSE, body=request.body[1:9] + payload)

    def send_request(self, request: Message, reply_type: Type, reply_prefix: bytes) -> bytes:
        """Repeats request at each replica in turn, and returns the reply's body after reply_prefix."""
        attempts = itertools.count(self.preferred_index)
        while True:
            self.link.send_message(next(attempts) % len(self.link.keys), request)
            deadline = time.monotonic() + self.get_cutoff_s() / 15
            while (remaining_s := deadline - time.monotonic()) > 0:
                reply = self.serve_datagram(remaining_s)
                if reply and reply[:2] == (reply_type, request.epoch) and reply.body.startswith(reply_prefix):
                    return reply.body.removeprefix(reply_prefix)

    def fetch_section(self, section: Section, section_id: int, signed_key: bytes = b"") -> bytes:
        data, section_size = b"", 1
        while len(data) < section_size:
            selector = struct.pack(">BHI", section, section_id, len(data))
            request = Message(Type.SYNC_REQUEST, 0, 0, self.state.identity.public + selector + signed_key)
            reply = self.send_request(request, Type.SYNC_REPLY, selector)
            data, section_size = data + reply[4:], int.from_bytes(reply[:4], "big")
        return data

    def upload_key(self, epoch_number: int, epoch_key: bytes) -> None:
        fields = encode_key_fields(self.link.route.neighborhood, epoch_number, epoch_key)
        randomness = secrets.token_bytes(64)
        signature = sign_message(self.state.identity, "v2/epoch-key", self.deployment.id + fields, randomness)
        is_stored = self.fetch_section(Section.KEY_UPLOAD, epoch_number, fields + signature) == b"\1"
        self.log_event(f"{'key_stored' if is_stored else 'key_refused'} {epoch_number}")

    def fetch_roster(self, roster_version: int) -> Roster:
        while True:
            enrollment = self.fetch_section(Section.ENROLLMENT, roster_version)
            roster = decode_enrollment(self.deployment, self.state.identity.public, enrollment)
            header = roster.header
            require(header.neighborhood == self.link.route.neighborhood, "the roster is for another neighborhood")
            require(header.roster_version == roster_version, f"roster_version is not the manifest's {roster_version}")
            if roster.entry.listed_key != NO_KEY or any(roster.grant) or header.epoch in self.state.epochs:
                break
            self.upload_key(header.epoch, self.state.unused_key.public)
            self.serve_datagram(self.get_cutoff_s() / 15)
        if roster.is_holder:
            roster.load_members(self.fetch_section(Section.MEMBERS, roster_version))
        else:
            roster.load_committee(self.fetch_section(Section.COMMITTEE, roster_version))
        return roster

    def sync_rosters(self) -> None:
        state = self.state
        self.confirm_roster()
        manifest = self.fetch_section(Section.MANIFEST, secrets.randbits(16))
        generation, route_version, _has_forward, next_key_epoch = struct.unpack_from(">BIBH", manifest)
        for number, roster_version, _first, is_member, lacks_key in struct.iter_unpack(">HHI??", manifest[8:]):
            if lacks_key and number in state.epochs:
                self.upload_key(number, state.epochs[number].key.public)
            if roster_version > state.roster_version and (is_member or state.epochs):
                epoch = state.install_roster(self.fetch_roster(roster_version))
                self.log_event(f"set_up {number} {type(epoch.scheme).__name__.lower()}")
        for number, epoch in state.epochs.items():
            if len(epoch.roster.epoch_keys) < len(epoch.roster.members):
                epoch.roster.load_late_keys(self.deployment.id, self.fetch_section(Section.LATE_KEYS, number))
                epoch.set_roster(epoch.roster)
        if route_version > self.link.route.version:
            link = self.create_link(self.fetch_section(Section.ROUTE, secrets.randbits(16)))
            require(link.route.neighborhood == self.link.route.neighborhood, "the route is for another neighborhood")
            require(link.route.version > self.link.route.version, f"route_version {link.route.version} is stale")
            self.link = link
        if next_key_epoch == state.latest_epoch + 1:
            self.upload_key(next_key_epoch, state.unused_key.public)
        self.generation, self.needs_sync = generation, False

    def complete_setup(self) -> None:
        """Syncs and sends offsets, where either is due."""
        if self.needs_sync:
            self.sync_rosters()
        for epoch in self.state.epochs.values():
            if epoch.needs_offsets:
                offsets = epoch.build_message(Type.OFFSETS, epoch.scheme.offsets_payload)
                self.send_request(offsets, Type.ACK, encode_u32(0))
                for interval in self.unacked_intervals & epoch.reports.keys():
                    self.link.send_message(self.preferred_index, epoch.build_report(interval))

    def report_reading(self, interval: int, reading_wh: int, duration_s: float) -> None:
        length_s = self.deployment.interval_s
        require(abs(duration_s - length_s) <= length_s / 10, f"duration_s is {duration_s}, expected about {length_s}")
        require(abs(reading_wh) <= 2**23, f"reading_wh is {reading_wh}, expected a magnitude of at most 2^23")
        self.handle_clock_step()
        self.needs_sync |= interval > self.confirmed_interval
        self.complete_setup()
        report = self.state.store_report(interval, reading_wh).build_report(interval)
        self.unacked_intervals.add(interval)
        if self.link.route.has_nat:
            self.send_request(report, Type.ACK, encode_u32(interval))
        elif self.link.route.contention_window_ms == 0 or interval in self.requested_intervals:
            self.link.send_message(self.preferred_index, report)
