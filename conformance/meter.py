"""A meter and share holder with one request in flight, and with its key and state in memory."""

import itertools
import math
import secrets
import socket
import struct
import time
from collections.abc import Callable
from typing import NamedTuple

from link import Link, Message, Section, Status, Type, decode_included_slots
from primitives import ProtocolError, compute_tag, compute_x25519, derive_key, derive_public_key, encode_u32, require
from roster import ELGAMAL, Deployment, Roster, decode_enrollment, decode_route, verify_succession
from schemes import ElGamal, EpochInputs, KeyMaterial, Paillier


class Epoch(NamedTuple):
    roster: Roster
    scheme: ElGamal | Paillier

    def build_message(self, message_type: Type, body: bytes) -> Message:
        return Message(message_type, self.roster.header.epoch, self.roster.slot, body)


class Meter:
    def __init__(
        self,
        udp_socket: socket.socket,
        private_key: bytes,
        deployment: Deployment,
        route: bytes,
        log_event: Callable[[str], None],
    ) -> None:
        self.private_key, self.public_key = private_key, derive_public_key(private_key)
        self.deployment, self.log_event = deployment, log_event
        self.center_secret = compute_x25519(private_key, deployment.center_agreement_key)
        self.link = Link(udp_socket, private_key, deployment.id, decode_route(deployment, route))
        self.leader_index = self.generation = self.roster_version = self.confirmed_interval = 0
        self.needs_sync = True
        self.clock_origin_s = 0.0
        self.epochs: dict[int, Epoch] = {}
        self.reported_intervals: set[int] = set()
        self.answered_set_hashes: dict[int, bytes] = {}

    def get_open_interval(self) -> int:
        return int(time.time() // self.deployment.interval_s)

    def handle_clock_step(self) -> None:
        """Lowers confirmed_interval if the wall clock has stepped back since the last call."""
        origin_s = time.time() - time.monotonic()
        step_s, self.clock_origin_s = self.clock_origin_s - origin_s, origin_s
        if step_s > self.deployment.cutoff_s:
            self.confirmed_interval -= math.ceil(step_s / self.deployment.interval_s)

    def confirm_roster(self) -> None:
        self.handle_clock_step()
        self.confirmed_interval = self.get_open_interval() + 1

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

    def serve_datagram(self, timeout_s: float) -> Message | None:
        """Receives at most one message, answers it if it is a request, and returns it."""
        if (received := self.link.receive_message(timeout_s)) is None:
            return None
        replica_index, message = received
        if message.type == Type.PROBE:
            self.link.send_message(replica_index, message._replace(type=Type.PROBE_REPLY))
        elif message.type == Type.SHARE_REQUEST:
            try:
                self.link.send_message(replica_index, self.answer_share_request(message))
            except (ProtocolError, struct.error) as error:
                self.log_event(f"refused {error}")
        return message

    def answer_share_request(self, request: Message) -> Message:
        interval, roster_version, authorization, slot_count = struct.unpack_from(">IH12sH", request.body)
        if roster_version > self.roster_version:
            self.needs_sync = True
            raise ProtocolError(f"roster_version {roster_version} is not synced yet")
        roster, scheme = epoch = self.find_epoch(interval)
        require(request.epoch == roster.header.epoch, f"epoch {request.epoch} is not in force")
        require(roster.is_holder, f"the meter is not a holder in epoch {request.epoch}")
        slots = decode_included_slots(slot_count, request.body[20:])
        set_hash = roster.hash_included_set(interval, slots)
        key = derive_key(self.center_secret, "authorization", roster.context, 32)
        require(authorization == compute_tag(key, encode_u32(interval) + set_hash), "the authorization is invalid")
        first_set_hash = self.answered_set_hashes.setdefault(interval, set_hash)
        require(first_set_hash == set_hash, f"interval {interval} was answered for another set")
        self.log_event(f"answered {interval}")
        return epoch.build_message(Type.SHARE_RESPONSE, encode_u32(interval) + scheme.compute_response(interval, slots))

    def send_request(self, request: Message, is_reply: Callable[[Message], bool]) -> bytes:
        """Repeats request at each replica in turn, and returns the body of the message that is_reply accepts."""
        attempts = itertools.count(self.leader_index)
        while True:
            self.leader_index = next(attempts) % len(self.link.keys)
            self.link.send_message(self.leader_index, request)
            deadline = time.monotonic() + self.deployment.cutoff_s / 15
            while (remaining_s := deadline - time.monotonic()) > 0:
                reply = self.serve_datagram(remaining_s)
                if reply and (reply.epoch, reply.slot) == (request.epoch, request.slot) and is_reply(reply):
                    return reply.body

    def request_ack(self, request: Message, interval: int) -> Status:
        def is_ack(reply: Message) -> bool:
            is_match = reply.type == Type.ACK and reply.body[:-2] == encode_u32(interval)
            return is_match and reply.body[4] & 15 != Status.DEFERRED

        body = self.send_request(request, is_ack)
        self.leader_index, status = divmod(body[4], 16)
        if body[5] != self.generation or status == Status.WRONG_EPOCH:
            self.needs_sync = True
        else:
            self.confirm_roster()
        return Status(status)

    def fetch_chunk(self, section: Section, section_id: int, offset: int) -> tuple[int, bytes]:
        """Returns section_size and the chunk at offset."""
        selector = struct.pack(">BHI", section, section_id, offset)
        body = self.send_request(
            Message(Type.SYNC_REQUEST, 0, 0, self.public_key + selector),
            lambda reply: reply.type == Type.SYNC_REPLY and reply.body.startswith(selector),
        )
        require(len(body) > 11, f"the replica lacks section {section.name} with id {section_id}")
        return int.from_bytes(body[7:11], "big"), body[11:]

    def fetch_section(self, section: Section, section_id: int) -> bytes:
        section_size, data = self.fetch_chunk(section, section_id, 0)
        while len(data) < section_size:
            data += self.fetch_chunk(section, section_id, len(data))[1]
        return data

    def sync_rosters(self) -> None:
        self.confirm_roster()
        manifest = self.fetch_section(Section.MANIFEST, secrets.randbits(16))
        generation, route_version, _has_forward = struct.unpack_from(">BIB", manifest)
        new_epochs = [
            self.set_up_epoch(roster_version)
            for _epoch, roster_version, _first_interval, is_member in struct.iter_unpack(">HHIB", manifest[6:])
            if roster_version > self.roster_version and (is_member or self.epochs)
        ]
        if route_version > self.link.route.version:
            route = decode_route(self.deployment, self.fetch_section(Section.ROUTE, secrets.randbits(16)))
            require(route.neighborhood == self.link.route.neighborhood, "the route is for another neighborhood")
            require(route.version > self.link.route.version, f"route_version {route.version} is stale")
            self.link = Link(self.link.socket, self.private_key, self.deployment.id, route)
        self.generation, self.needs_sync = generation, False
        for epoch in new_epochs:
            self.send_offsets(epoch)
            self.log_event(f"set_up {epoch.roster.header.epoch} {type(epoch.scheme).__name__.lower()}")

    def set_up_epoch(self, roster_version: int) -> Epoch:
        enrollment = self.fetch_section(Section.ENROLLMENT, roster_version)
        roster = decode_enrollment(self.deployment, self.public_key, self.center_secret, enrollment)
        header = roster.header
        require(header.neighborhood == self.link.route.neighborhood, "the roster is for another neighborhood")
        require(header.roster_version == roster_version, f"roster_version is not the manifest's {roster_version}")
        require(self.get_open_interval() < header.expiry_interval, f"roster_version {roster_version} has expired")
        if self.epochs:
            verify_succession(self.epochs[max(self.epochs)].roster, roster)
        if roster.is_holder:
            roster.load_members(self.fetch_section(Section.MEMBERS, roster_version))
        else:
            roster.load_committee(self.fetch_section(Section.COMMITTEE, roster_version))
        keys = [member.public_key for member in roster.members]
        inputs = EpochInputs(roster.context, roster.scale_seed, roster.slot, header.threshold, roster.committee, keys)
        material = KeyMaterial(self.private_key, self.center_secret, inputs)
        is_elgamal = header.scheme == ELGAMAL
        scheme = ElGamal(material) if is_elgamal else Paillier(material, self.deployment.center_paillier_key)
        self.epochs[header.epoch], self.roster_version = Epoch(roster, scheme), roster_version
        return self.epochs[header.epoch]

    def send_offsets(self, epoch: Epoch) -> None:
        if epoch.scheme.offsets_payload:
            status = self.request_ack(epoch.build_message(Type.OFFSETS, epoch.scheme.offsets_payload), 0)
            require(status == Status.OFFSETS_STORED, f"the ack of the offsets has status {status.name}")

    def report_reading(self, interval: int, reading_wh: int, duration_s: float) -> None:
        length_s = self.deployment.interval_s
        require(abs(duration_s - length_s) <= length_s / 10, f"duration_s is {duration_s}, expected about {length_s}")
        require(abs(reading_wh) <= 2**23, f"reading_wh is {reading_wh}, expected a magnitude of at most 2^23")
        require(interval not in self.reported_intervals, f"interval {interval} is already reported")
        self.handle_clock_step()
        if self.needs_sync or interval > self.confirmed_interval:
            self.sync_rosters()
        epoch = self.find_epoch(interval)
        self.reported_intervals.add(interval)
        payload = epoch.scheme.encrypt_reading(interval, reading_wh)
        report = epoch.build_message(Type.REPORT, encode_u32(interval) + payload)
        while (status := self.request_ack(report, interval)) == Status.NEED_OFFSETS:
            self.send_offsets(epoch)
        self.log_event(f"{status.name.lower()} {interval}")
