"""The message exchanges of a meter and share holder with one request in flight."""

import contextlib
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
from gate import Gate, HeldReading
from link import (
    DATAGRAM_HEADER,
    MAX_DATAGRAM_SIZE,
    VERSION,
    Address,
    Flag,
    Link,
    Message,
    Section,
    Status,
    Type,
    decode_included_slots,
    decode_redirect,
    encode_answer,
)
from packed import MAX_ENTRY_SIZE, Entry, unpack_entries
from primitives import TAG_SIZE, ProtocolError, encode_u32, generate_key_pair, require, sign_message
from relay import FORWARD_BYTE, LINK_LOCAL_BYTES, MAX_PATH_LENGTH, Relay, get_interval
from roster import ELGAMAL, NO_KEY, Roster, decode_enrollment, encode_key_fields, encode_key_message
from state import State
from supply import encode_statement, find_gap

RETRY_TICKS = 7
FETCH_PREFIX_SIZE = 16
MAX_UNANSWERED_COUNT = 6
CAPABILITIES = 0x0025  # base, subtotals and supply_statements
CAPABILITY_REACTIVE = 0x0008
CAPABILITIES_STORED = 0x8000
HAS_RENDEZVOUS_NODES = 0x4000
OUTCOME_STATUSES = (Status.INCLUDED, Status.EXCLUDED, Status.WITHHELD)


class RouteReplacedError(Exception):
    """Ends a request whose replicas are no longer those of the stored route."""


def encode_wall_time() -> bytes:
    return struct.pack(">Q", round(time.time() * 1000))


def draw_request_id(_section: Section) -> int:
    return secrets.randbits(16)


class Meter:
    def __init__(self, udp_socket: socket.socket, state: State, route: bytes, log_event: Callable[[str], None]) -> None:
        self.socket, self.state, self.deployment, self.log_event = udp_socket, state, state.deployment, log_event
        self.link = self.create_link(route)
        self.preferred_index = self.generation = self.confirmed_interval = 0
        # No reading is encrypted while this is set, so any change of the generation is treated as a reset's step.
        self.needs_sync = True
        self.manifest_id: int | None = None
        self.clock_origin_s = 0.0
        self.relay: Relay | None = None
        self.capabilities = CAPABILITIES
        # One interval of each loss of supply that has not been stated.
        self.outages: list[int] = []
        self.gate = Gate(self.deployment.interval_s)

    def create_link(self, data: bytes) -> Link:
        route = decode_route(self.deployment.id, self.state.center_keys, data)
        return Link(self.socket, self.state.identity, self.deployment.id, route)

    def store_route(self, data: bytes) -> None:
        link = self.create_link(data)
        require(link.route.neighborhood == self.link.route.neighborhood, "the route is for another neighborhood")
        old_order, new_order = ((route.key_serial, route.version) for route in (self.link.route, link.route))
        require(new_order > old_order, f"route_version {link.route.version} is stale")
        self.link, self.preferred_index, self.needs_sync = link, 0, True

    def handle_unverified_datagram(self, datagram: bytes) -> None:
        """Follows the route notice of an unknown replica, while the known ones do not reply."""
        route = decode_redirect(datagram[DATAGRAM_HEADER.size : -TAG_SIZE], 0)
        is_notice = route and datagram[0] == VERSION << 4 | Type.SYNC_REPLY
        if is_notice and self.link.unanswered_count >= MAX_UNANSWERED_COUNT:
            self.store_route(route)

    def handle_sync_reply(self, body: bytes) -> None:
        if self.manifest_id is not None and (route := decode_redirect(body, self.manifest_id)):
            self.store_route(route)
        elif route := decode_redirect(body, 0):
            self.needs_sync |= int.from_bytes(route[5:9], "big") > self.link.route.version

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

    def handle_generation(self, interval: int, generation: int) -> None:
        """Takes the generation of an ack or a request for interval, which may be a replay."""
        self.handle_clock_step()
        self.needs_sync |= generation not in (self.generation, self.generation ^ 0x80)
        if generation == self.generation:
            self.confirmed_interval = max(
                self.confirmed_interval, min(self.state.get_open_interval() + 1, interval + 2)
            )

    def serve_datagram(self, timeout_s: float) -> Message | None:
        """Receives at most one datagram, answers it if it is a request, and returns it if it is a replica's."""
        self.state.erase_expired_epochs()
        self.socket.settimeout(timeout_s)
        try:
            datagram, source = self.socket.recvfrom(MAX_DATAGRAM_SIZE)
            if datagram and datagram[0] in LINK_LOCAL_BYTES:
                self.handle_neighbor_datagram(source, datagram)
                return None
            try:
                replica_index, message = self.link.decode_datagram(datagram)
            except ProtocolError:
                self.handle_unverified_datagram(datagram)
                raise
            if message.type in (Type.ACK, Type.REPORT_REQUEST, Type.FETCH, Type.SYNC_REPLY):
                self.preferred_index = replica_index
            for reply in self.handle_message(message):
                self.link.send_message(replica_index, reply)
            if message.type == Type.FETCH:
                self.distribute_entries(unpack_entries(message.body[FETCH_PREFIX_SIZE:]), MAX_PATH_LENGTH)
            return message
        except (ProtocolError, struct.error) as error:
            self.log_event(f"refused {error}")
        except TimeoutError:
            pass
        return None

    def handle_message(self, message: Message) -> list[Message]:
        match message.type:
            case Type.REPORT_REQUEST | Type.FETCH:
                return self.answer_report_request(message)
            case Type.SHARE_REQUEST:
                return [response] if (response := self.answer_share_request(message)) else []
            case Type.DIAGNOSIS_REQUEST:
                return [self.answer_diagnosis_request(message)]
            case Type.ACK:
                self.handle_ack(message)
            case Type.SYNC_REPLY:
                self.handle_sync_reply(message.body)
        return []

    def select_relay(self, interval: int) -> Relay | None:
        """Returns the relay state if the meter relays interval now."""
        age_s = time.time() - (interval + 1) * self.deployment.interval_s
        deadline_s = self.link.route.deadline_ms / 1000 or self.deployment.deadline_s
        tolerance_s = self.get_cutoff_s() / 4
        is_current = -tolerance_s <= age_s < min(deadline_s, self.deployment.interval_s - tolerance_s)
        if not self.relay or not is_current or self.link.route.has_nat:
            return None
        self.relay.select_interval(interval)
        return self.relay if self.state.find_epoch(interval).roster.header.scheme == ELGAMAL else None

    def encode_own_header(self, interval: int, message_type: Type) -> bytes:
        return self.link.encode_untagged(self.state.find_epoch(interval).build_message(message_type, b""))

    def relay_message(self, interval: int, message: Message) -> bool:
        """Returns whether the relay has taken the meter's own message."""
        relay, datagram = self.select_relay(interval), self.link.encode_tagged(self.link.relay_key, message)
        if not relay or len(datagram) > MAX_ENTRY_SIZE:
            return False
        relay.add_entries([Entry(datagram)])
        relay.has_own_report |= message.type == Type.REPORT
        return True

    def handle_neighbor_datagram(self, source: Address, datagram: bytes) -> None:
        if datagram[0] == FORWARD_BYTE:
            (hop_limit,) = struct.unpack_from(">xB", datagram)
            self.distribute_entries(unpack_entries(datagram[2:]), hop_limit)
        elif relay := self.select_relay(interval := get_interval(datagram)):
            for reply in relay.handle_datagram(source, datagram, self.encode_own_header(interval, Type.HANDOFF)):
                self.socket.sendto(*reply)

    def distribute_entries(self, entries: list[Entry], hop_limit: int) -> None:
        """Passes the fog's entries on to the children, and handles the meter's own."""
        for forward in self.relay.build_forwards(entries, hop_limit) if self.relay else []:
            self.socket.sendto(*forward)
        for entry in entries:
            try:
                replica_index, message = self.link.decode_datagram(entry.datagram)
            except (ProtocolError, struct.error):
                continue  # It is another meter's.
            if message.type == Type.ACK:
                self.handle_ack(message)
            elif message.type == Type.SHARE_REQUEST and (response := self.answer_share_request(message)):
                sequence, interval = struct.unpack_from(">II", message.body)
                if sequence != 0 or not self.relay_message(interval, response):
                    self.link.send_message(replica_index, response)

    def send_handoff(self) -> None:
        relay = self.relay and self.select_relay(self.relay.interval)
        if relay and relay.parent:
            self.socket.sendto(relay.build_handoff(self.encode_own_header(relay.interval, Type.HANDOFF)), relay.parent)

    def send_poll(self) -> None:
        interval = self.state.get_open_interval() - 1
        poll = self.state.find_epoch(interval).build_message(Type.POLL, encode_u32(interval))
        self.link.send_message(self.preferred_index, poll)

    def announce_address(self, epoch: Epoch, interval: int) -> None:
        fields = {Flag.RETRY_DELAY: struct.pack(">H", RETRY_TICKS), Flag.TIME: encode_wall_time()}
        body = encode_answer(0, interval, fields, [bytes(1) + epoch.reports[interval].payload])
        self.link.send_message(self.preferred_index, epoch.build_message(Type.ANSWER, body))

    def get_epoch(self, message: Message) -> Epoch:
        require(message.epoch in self.state.epochs, f"epoch {message.epoch} is not installed")
        return self.state.epochs[message.epoch]

    def answer_report_request(self, request: Message) -> list[Message]:
        sequence, interval, generation, own_count, relayed_count, cursor = struct.unpack_from(">IIBBBH", request.body)
        epoch = self.state.epochs.get(request.epoch)
        unacked = (
            sorted((other for other in epoch.unacked_intervals if other <= interval), reverse=True) if epoch else []
        )
        if interval in unacked or 0 <= self.state.get_open_interval() - interval <= 1:
            self.handle_generation(interval, generation)
        fields: dict[Flag, bytes] = {}
        own_reports: list[bytes] = []
        if own_count == relayed_count == 0:
            fields[Flag.TIME] = encode_wall_time()
        elif epoch:
            for other in unacked:
                payload = epoch.reports[other].payload
                if interval - other >= own_count or len(own_reports) == max(570 // (1 + len(payload)), 1):
                    fields[Flag.PREVIOUS] = encode_u32(other)
                    break
                own_reports.append(bytes([interval - other]) + payload)
        relay = self.select_relay(interval) if relayed_count > 0 else None
        if relay and request.type == Type.FETCH:
            (name_end,) = struct.unpack_from(">H", request.body, 13)
            first, *rest = relay.build_fetched_fields(relayed_count, cursor, name_end, own_reports)
        else:
            first, *rest = relay.build_answer_fields(relayed_count, cursor, len(own_reports)) if relay else [{}]
        bodies = [encode_answer(sequence, interval, fields | first, own_reports)]
        bodies += [encode_answer(0, interval, held, []) for held in rest]
        return [request._replace(type=Type.ANSWER, body=body) for body in bodies]

    def handle_ack(self, ack: Message) -> None:
        interval, status, earlier_count, generation, leader, poll_delay = struct.unpack(">IBHBB4xB", ack.body)
        epoch = self.get_epoch(ack)
        require(ack.slot == epoch.roster.slot, f"the ack has slot {ack.slot}, expected {epoch.roster.slot}")
        if status == Status.STATEMENT_STORED:
            return
        if (generation == self.generation or status == Status.OFFSETS_STORED) and leader < len(self.link.keys):
            self.preferred_index = leader
        is_before_cutoff = time.time() - (interval + 1) * self.deployment.interval_s < self.get_cutoff_s()
        if poll_delay and is_before_cutoff and self.link.route.has_nat and len(self.link.keys) > 1:
            self.link.send_message(int(self.preferred_index == 0), epoch.build_message(Type.POLL, encode_u32(0)))
        settled: set[int] = set()
        if status in OUTCOME_STATUSES:
            settled = {other for other in epoch.unacked_intervals if 0 <= interval - other <= earlier_count}
        if status == Status.OFFSETS_STORED:
            epoch.needs_offsets = False
        elif status == Status.PREMATURE:
            if settled := epoch.unacked_intervals & {interval}:
                self.gate.return_report(interval)
        elif interval in epoch.unacked_intervals:
            self.handle_generation(interval, generation)
            if poll_delay > 0 and not self.link.route.has_nat:
                self.announce_address(epoch, interval)
            epoch.needs_offsets |= status == Status.NEED_OFFSETS
            if status == Status.WRONG_EPOCH:
                settled, self.needs_sync = {interval}, True
        epoch.unacked_intervals -= settled
        for other in sorted(settled):
            self.log_event(f"{Status(status).name.lower()} {other}")

    def answer_share_request(self, request: Message) -> Message | None:
        interval, roster_version, authorization, slot_count = struct.unpack_from(">4xIH12sH", request.body)
        if roster_version > self.state.get_known_version(request.epoch):
            self.needs_sync = True
            return None
        epoch = self.state.find_epoch(interval)
        require(request.epoch == epoch.roster.header.epoch, f"epoch {request.epoch} is not in force")
        require(epoch.roster.is_holder, f"the meter is not a holder in epoch {request.epoch}")
        slots = decode_included_slots(slot_count, request.body[24:])
        if not epoch.roster.epoch_keys.keys() >= set(slots) or (
            epoch.roster.late_keys.keys() & slots and not epoch.select_late_keys(interval, slots, authorization)
        ):
            self.needs_sync = True
            return None
        payload = self.state.store_answer(epoch, interval, slots, authorization)
        self.log_event(f"answered {interval}")
        return epoch.build_message(Type.SHARE_RESPONSE, request.body[:8] + payload)

    def answer_diagnosis_request(self, request: Message) -> Message:
        try:
            payload = compute_diagnosis_payload(self.get_epoch(request), self.state.answered_sets, request.body)
        except ProtocolError:
            payload = b""
        return request._replace(type=Type.DIAGNOSIS_RESPONSE, body=request.body[1:9] + payload)

    def send_request(self, request: Message, reply_type: Type, reply_prefix: bytes) -> bytes:
        """Repeats request at each replica in turn, and returns the reply's body after reply_prefix."""
        attempts, link = itertools.count(self.preferred_index), self.link
        while True:
            self.link.send_message(next(attempts) % len(self.link.keys), request)
            deadline = time.monotonic() + self.get_cutoff_s() / 15
            while (remaining_s := deadline - time.monotonic()) > 0:
                reply = self.serve_datagram(remaining_s)
                if self.link is not link and request.type == Type.SYNC_REQUEST:
                    raise RouteReplacedError
                if reply and reply.type == Type.SYNC_REPLY:
                    reply = reply._replace(epoch=reply.epoch & ~(CAPABILITIES_STORED | HAS_RENDEZVOUS_NODES))
                if reply and reply[:2] == (reply_type, request.epoch) and reply.body.startswith(reply_prefix):
                    return reply.body.removeprefix(reply_prefix)

    def fetch_section(self, section: Section, section_id: int, signed_key: bytes = b"") -> bytes:
        data, section_size = b"", 1
        while len(data) < section_size:
            selector = struct.pack(">BHI", section, section_id, len(data))
            body = self.state.identity.public + selector + signed_key
            request = Message(Type.SYNC_REQUEST, self.capabilities, 0, body)
            reply = self.send_request(request, Type.SYNC_REPLY, selector)
            data, section_size = data + reply[4:], int.from_bytes(reply[:4], "big")
        return data

    def upload_key(self, epoch_number: int, epoch_key: bytes) -> None:
        fields = encode_key_fields(self.link.route.neighborhood, epoch_number, epoch_key)
        randomness = secrets.token_bytes(64)
        signature = sign_message(
            self.state.identity, "v3/epoch-key", encode_key_message(self.deployment, fields), randomness
        )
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
            self.upload_key(header.epoch, self.state.spare_keys.setdefault(header.epoch, generate_key_pair()).public)
            self.serve_datagram(self.get_cutoff_s() / 15)
        if roster.is_holder:
            roster.load_members(self.fetch_section(Section.MEMBERS, roster_version))
        else:
            roster.load_committee(self.fetch_section(Section.COMMITTEE, roster_version))
        return roster

    def fetch_manifest(self) -> bytes:
        while True:
            self.manifest_id = draw_request_id(Section.MANIFEST)
            if manifest := self.fetch_section(Section.MANIFEST, self.manifest_id):
                self.manifest_id = None
                return manifest
            next_index = (self.preferred_index + 1) % len(self.link.keys)
            self.serve_datagram(self.get_cutoff_s() / 15)
            self.preferred_index = next_index

    def sync_rosters(self) -> None:
        state = self.state
        self.confirm_roster()
        manifest = self.fetch_manifest()
        generation, route_version, _forward_count, next_key_epoch = struct.unpack_from(">BIBH", manifest)
        for number, roster_version, _first, is_member, lacks_key, rank in struct.iter_unpack(">HHI??I", manifest[8:]):
            if lacks_key and number in state.epochs:
                self.upload_key(number, state.epochs[number].key.public)
            if state.needs_roster(number, roster_version, rank) and (is_member or state.epochs):
                epoch = state.install_roster(self.fetch_roster(roster_version))
                self.log_event(f"set_up {number} {type(epoch.scheme).__name__.lower()}")
        for number, epoch in state.epochs.items():
            if epoch.roster.late_keys or len(epoch.roster.epoch_keys) < len(epoch.roster.members):
                epoch.roster.load_late_keys(self.deployment, self.fetch_section(Section.LATE_KEYS, number))
                epoch.set_roster(epoch.roster)
        if route_version > self.link.route.version or self.link.route.key_serial != state.center_keys.serial:
            self.store_route(self.fetch_section(Section.ROUTE, draw_request_id(Section.ROUTE)))
        if next_key_epoch == state.latest_epoch + 1:
            self.upload_key(next_key_epoch, state.unused_key.public)
        self.generation, self.needs_sync = generation, False

    def complete_setup(self) -> None:
        """Syncs, sends offsets and fetches an anchor, where each is due."""
        while self.needs_sync:
            with contextlib.suppress(RouteReplacedError):
                self.sync_rosters()
                break
        for epoch in self.state.epochs.values():
            if epoch.needs_offsets:
                body = epoch.scheme.offsets_payload + epoch.roster.header.context[:8]
                offsets = epoch.build_message(Type.OFFSETS, body)
                self.send_request(offsets, Type.ACK, encode_u32(0))
                for interval in epoch.unacked_intervals:
                    self.link.send_message(self.preferred_index, epoch.build_report(interval))
        if self.state.epochs and self.gate.needs_anchor():
            self.fetch_anchor()

    def fetch_anchor(self) -> None:
        while True:
            with contextlib.suppress(RouteReplacedError):
                requested_s = time.monotonic()
                section = self.fetch_section(Section.TIME, draw_request_id(Section.TIME))
                if section and self.gate.set_anchor(int.from_bytes(section[:8], "big") / 1000, requested_s):
                    return

    def send_clock_notice(self, error_s: float) -> None:
        body = self.state.identity.public + struct.pack(">BHi", Section.CLOCK_NOTICE, 0, round(error_s))
        self.link.send_message(self.preferred_index, Message(Type.SYNC_REQUEST, self.capabilities, 0, body))

    def report_reading(self, interval: int, values: list[int], duration_s: float) -> None:
        """Takes the Wh of interval, and then any varh."""
        length_s = self.deployment.interval_s
        require(abs(duration_s - length_s) <= length_s / 10, f"duration_s is {duration_s}, expected about {length_s}")
        require(max(map(abs, values)) <= 2**23, f"values are {values}, expected magnitudes of at most 2^23")
        self.handle_clock_step()
        require(interval not in self.state.reported_intervals, f"interval {interval} is already reported")
        reading = HeldReading(values, closed_s=(interval + 1) * length_s - self.clock_origin_s)
        self.gate.hold_reading(interval, reading)
        if not self.gate.is_verified(interval):
            self.fetch_anchor()
        if not self.gate.is_verified(interval):
            self.send_clock_notice(self.gate.measure_error(interval))
            self.log_event(f"held {interval}")
        for other, verified in self.gate.release_readings():
            self.send_report(other, verified.values)
        self.send_statements()

    def send_statements(self) -> None:
        """States each outage that a verified reading follows."""
        for outage in list(self.outages):
            gap = find_gap(outage, self.state.reported_intervals, self.gate.held, self.state.retention)
            if gap is not None:
                self.outages.remove(outage)
            if gap:
                statement = self.state.find_epoch(gap.stop).build_message(Type.ANSWER, encode_statement(gap))
                self.send_request(statement, Type.ACK, struct.pack(">IB", gap.stop, Status.STATEMENT_STORED))
                self.log_event(f"stated {gap.start} {len(gap)}")

    def send_report(self, interval: int, values: list[int] | None) -> None:
        """Encrypts and sends a verified reading. Without values, it sends the stored report again."""
        self.needs_sync |= interval > self.confirmed_interval
        self.needs_sync |= self.link.route.has_nat and self.state.has_fallback_epoch(interval)
        self.complete_setup()
        if values is None:
            epoch = next(epoch for epoch in self.state.epochs.values() if interval in epoch.reports)
            epoch.unacked_intervals.add(interval)
        elif stored := self.state.store_report(interval, values):
            epoch = stored
        else:
            self.log_event(f"dropped {interval}")
            return
        report = epoch.build_report(interval)
        if self.link.route.has_nat:
            self.send_request(report, Type.ACK, encode_u32(interval))
        elif not self.relay_message(interval, report):
            self.link.send_message(self.preferred_index, report)
