#!/usr/bin/env python3
"""Verifies a Septet receipt, and optionally its certificate, from the genesis hash.

This is an independent implementation of docs/formats.md that uses only the standard library.
The exit code is 0 if everything verifies, 1 if something does not, and 2 for wrong arguments.
"""

import argparse
import base64
import hashlib
import re
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import ed25519

T = TypeVar("T")

SEAL_LENGTH = 132
ISSUE_TAG = 1
CERTIFICATE_TAG = 3
ENTRY_TYPES = {1: "genesis", 2: "seal", 3: "certificate", 4: "change", 5: "root", 6: "revocation list", 7: "bundle"}
ENTRY_TYPES |= {8: "padding", 9: "lost epochs", 10: "recovery"}


def require(condition: bool, message: str) -> None:
    if not condition:
        raise ValueError(message)


def hash_bytes(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def build_message(tag: bytes, genesis_hash: bytes, body: bytes) -> bytes:
    return b"septet/v1/" + tag + b"\0" + genesis_hash + body


def hash_message(tag: bytes, genesis_hash: bytes, body: bytes) -> bytes:
    return hash_bytes(build_message(tag, genesis_hash, body))


class Reader:
    """Decodes the notation of the section "Encoding"."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_fixed(self, length: int) -> bytes:
        require(self.offset + length <= len(self.data), f"input is truncated at offset {self.offset}")
        self.offset += length
        return self.data[self.offset - length : self.offset]

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read_fixed(length), "big")

    def read_version(self) -> None:
        version = self.read_integer(1)
        require(version == 1, f"format version is {version}, expected 1")

    def read_count(self, maximum: int) -> int:
        count = self.read_integer(1 if maximum <= 0xFF else 2 if maximum <= 0xFFFF else 4)
        require(count <= maximum, f"length is {count}, expected at most {maximum}")
        return count

    def read_bytes(self, maximum: int) -> bytes:
        return self.read_fixed(self.read_count(maximum))

    def read_list(self, maximum: int, read_element: Callable[["Reader"], T]) -> list[T]:
        return [read_element(self) for _ in range(self.read_count(maximum))]

    def read_optional(self, read_value: Callable[["Reader"], T]) -> T | None:
        return read_value(self) if self.read_count(1) else None

    def read_marker(self, marker: bytes) -> bool:
        is_present = self.data.startswith(marker, self.offset)
        self.offset += len(marker) if is_present else 0
        return is_present

    def read_proof(self) -> list[bytes]:
        return self.read_list(128, lambda reader: reader.read_fixed(32))

    def require_end(self) -> None:
        require(self.offset == len(self.data), f"{len(self.data) - self.offset} trailing bytes")


@dataclass
class Member:
    member_id: int
    name: str
    signing_key: bytes


@dataclass
class Authority:
    root_certificate: bytes
    log_key: bytes


@dataclass
class Membership:
    encoded: bytes
    epoch: int
    members: list[Member]
    authority: Authority | None

    def get_quorum(self) -> int:
        count = len(self.members)
        return (count + (count - 1) // 3 + 2) // 2


@dataclass
class Genesis:
    encoded: bytes
    domain: str
    encoded_members: bytes


@dataclass
class Seal:
    encoded: bytes
    generation: int
    epoch: int
    unix_seconds: int
    membership_digest: bytes


@dataclass
class Head:
    size: int
    root: bytes
    seal: Seal
    seal_proof: list[bytes]
    cosignatures: list[tuple[int, bytes]]
    origin_signature: bytes | None


@dataclass
class Recovery:
    encoded_plan: bytes
    generation: int
    parent_generation: int
    kept_size: int
    max_size: int
    following: Membership
    others: list[Membership]
    admin_threshold: int
    admin_keys: list[bytes]
    approvals: list[tuple[bytes, bytes]]
    signatures: list[tuple[int, bytes]]


@dataclass
class Epoch:
    membership: Membership
    generation: int
    start_size: int


def read_member(reader: Reader) -> Member:
    member = Member(reader.read_integer(2), reader.read_bytes(63).decode(), reader.read_fixed(32))
    reader.read_bytes(63)  # datacenter
    reader.read_bytes(255)  # address
    return member


def read_genesis(reader: Reader) -> Genesis:
    start = reader.offset
    reader.read_version()
    domain = reader.read_bytes(120).decode()
    reader.read_integer(8)  # time
    members_start = reader.offset
    reader.read_list(16, read_member)
    encoded_members = reader.data[members_start : reader.offset]
    reader.read_integer(1)  # admin threshold
    reader.read_list(32, lambda keys: keys.read_fixed(32))
    reader.read_fixed(2 + 5 * 8)  # parameters
    return Genesis(reader.data[start : reader.offset], domain, encoded_members)


def read_membership(reader: Reader) -> Membership:
    start = reader.offset
    reader.read_version()
    epoch, members = reader.read_integer(8), reader.read_list(16, read_member)
    authority = reader.read_optional(lambda fields: Authority(fields.read_bytes(4096), fields.read_fixed(32)))
    ids = [member.member_id for member in members]
    require(len(ids) >= 4 and ids[0] > 0 and ids == sorted(set(ids)), f"epoch {epoch} has the invalid member IDs {ids}")
    require(len({member.signing_key for member in members}) == len(ids), f"epoch {epoch} repeats a signing key")
    return Membership(reader.data[start : reader.offset], epoch, members, authority)


def read_seal(reader: Reader) -> Seal:
    start = reader.offset
    generation = reader.read_integer(8) if reader.read_marker(b"\xff") else 0
    fields = Reader(reader.read_fixed(SEAL_LENGTH))
    _, epoch, _, _, time, _ = (fields.read_integer(length) for length in (2, 8, 8, 2, 8, 8))
    return Seal(reader.data[start : reader.offset], generation, epoch, time // 1000, fields.read_fixed(32))


def read_cosignature(reader: Reader) -> tuple[int, bytes]:
    return reader.read_integer(2), reader.read_fixed(64)


def read_head(reader: Reader) -> Head:
    reader.read_version()
    return Head(
        size=reader.read_integer(8),
        root=reader.read_fixed(32),
        seal=read_seal(reader),
        seal_proof=reader.read_proof(),
        cosignatures=reader.read_list(16, read_cosignature),
        origin_signature=reader.read_optional(lambda fields: fields.read_fixed(64)),
    )


def read_other_members(reader: Reader, epoch: int) -> Membership:
    start = reader.offset
    reader.read_list(16, read_member)
    return read_membership(Reader(b"\1" + epoch.to_bytes(8, "big") + reader.data[start : reader.offset] + b"\0"))


def read_recovery(reader: Reader) -> Recovery:
    start = reader.offset
    reader.read_fixed(8 if reader.read_marker(b"\xfd") else 0)  # first_repeated_index
    reader.read_fixed(2 if reader.read_marker(b"\xfe") else 0)  # control_source
    reader.read_version()
    generation, parent, epoch, kept_size = (reader.read_integer(8) for _ in range(4))
    reader.read_fixed(32)  # root of the kept tree
    max_size = max(kept_size, reader.read_integer(8))
    reader.read_fixed(8 + 1)  # lost_time, replaces_root
    members_start = reader.offset
    reader.read_list(16, read_member)
    reader.read_optional(lambda authority: (authority.read_bytes(4096), authority.read_fixed(32)))
    following = read_membership(Reader(b"\1" + (epoch + 1).to_bytes(8, "big") + reader.data[members_start : reader.offset]))
    threshold, admin_keys = reader.read_integer(1), reader.read_list(32, lambda keys: keys.read_fixed(32))
    reader.read_fixed(2 + 5 * 8 + 2)  # parameters, last_member_id
    reader.read_bytes(32768)  # key_state
    reader.read_integer(8)  # control_size
    reader.read_list(64, lambda learner: learner.read_fixed(2 + 32))
    reader.read_list(64, lambda abandoned: abandoned.read_fixed(2))
    others = reader.read_list(2, lambda fields: read_other_members(fields, epoch + 1))
    plan = reader.data[start : reader.offset]
    approvals = reader.read_list(64, lambda fields: (fields.read_fixed(32), fields.read_fixed(64)))
    signatures = reader.read_list(64, read_cosignature)
    return Recovery(
        plan, generation, parent, kept_size, max_size, following, others, threshold, admin_keys, approvals, signatures
    )


def verify_inclusion(entry: bytes, index: int, proof: list[bytes], head: Head) -> None:
    """Implements section 2.1.3.2 of RFC 9162."""
    message = f"proof does not show the entry at index {index} of the tree of size {head.size}"
    require(0 <= index < head.size, message)
    node, last_index = hash_bytes(b"\0" + entry), head.size - 1
    for sibling in proof:
        require(last_index > 0, message)
        if index % 2 == 1 or index == last_index:
            node = hash_bytes(b"\1" + sibling + node)
            while index % 2 == 0:
                index, last_index = index // 2, last_index // 2
        else:
            node = hash_bytes(b"\1" + node + sibling)
        index, last_index = index // 2, last_index // 2
    require(last_index == 0 and node == head.root, message)


class Chain:
    """A verified epoch chain. links[e] ends epochs[e]."""

    def __init__(self, genesis: Genesis, genesis_hash: bytes) -> None:
        actual_hash = hash_message(b"genesis", bytes(32), genesis.encoded)
        require(actual_hash == genesis_hash, f"genesis hash is {actual_hash.hex()}, expected {genesis_hash.hex()}")
        self.genesis_hash = genesis_hash
        self.domain = genesis.domain
        self.origin = f"{genesis.domain}/septet/{genesis_hash.hex()}"
        self.epochs = [Epoch(read_membership(Reader(b"\1" + bytes(8) + genesis.encoded_members + b"\0")), 0, 0)]
        self.links: list[Head | Recovery] = []

    def get_authority(self) -> Authority | None:
        return self.epochs[-1].membership.authority

    def get_membership(self, epoch: int) -> Membership:
        require(epoch < len(self.epochs), f"epoch {epoch} is not in the epoch chain")
        return self.epochs[epoch].membership

    def hash_membership(self, membership: Membership) -> bytes:
        return hash_message(b"membership", self.genesis_hash, membership.encoded)

    def read_link(self, reader: Reader) -> None:
        latest = self.epochs[-1]
        link: Head | Recovery
        if reader.read_marker(b"\xff"):
            link = read_recovery(reader)
            self.verify_recovery(link)
            started = Epoch(link.following, link.generation, link.max_size + 2)
        else:
            link = read_head(reader)
            started = Epoch(read_membership(reader), latest.generation, link.size)
            require(link.seal.epoch == latest.membership.epoch, f"boundary is not of epoch {latest.membership.epoch}")
            require(self.hash_membership(started.membership) == link.seal.membership_digest, "link has another membership")
            self.verify_head(link, started.membership.authority)
        require(started.membership.epoch == len(self.epochs), f"link does not end epoch {latest.membership.epoch}")
        require(self.get_authority() in (None, started.membership.authority), "link changes the authority")
        self.links.append(link)
        self.epochs.append(started)

    def verify_recovery(self, recovery: Recovery) -> None:
        latest = self.epochs[-1]
        require(recovery.generation > recovery.parent_generation == latest.generation, "recovery has another generation")
        require(recovery.max_size >= latest.start_size, "recovery ends before the start of its epoch")
        message = build_message(b"recovery-approval", self.genesis_hash, recovery.encoded_plan)
        approvers = {key for key, signature in recovery.approvals if ed25519.verify(key, message, signature)}
        require(len(approvers & set(recovery.admin_keys)) >= max(1, recovery.admin_threshold), "too few admins approve it")

        message = build_message(b"recovery-link", self.genesis_hash, recovery.encoded_plan)
        memberships = [latest.membership, recovery.following, *recovery.others]
        keys = {member.member_id: member.signing_key for listed in reversed(memberships) for member in listed.members}
        for member_id, signature in recovery.signatures:
            is_valid = member_id in keys and ed25519.verify(keys[member_id], message, signature)
            require(is_valid, f"recovery signature of member {member_id} is invalid")
        for membership in memberships:
            signers = {member.member_id for member in membership.members} & {member_id for member_id, _ in recovery.signatures}
            require(len(signers) >= membership.get_quorum(), f"no quorum of epoch {membership.epoch} has signed the recovery")

    def verify_head(self, head: Head, authority: Authority | None) -> None:
        epoch = head.seal.epoch
        membership = self.get_membership(epoch)
        verify_inclusion(b"\1\2" + head.seal.encoded, head.size - 1, head.seal_proof, head)

        keys = {member.member_id: member.signing_key for member in membership.members}
        ids = [member_id for member_id, _ in head.cosignatures]
        require(ids == sorted(set(ids) & set(keys)), f"cosigners {ids} are not ascending members of epoch {epoch}")
        require(len(ids) >= membership.get_quorum(), f"{len(ids)} cosignatures, expected {membership.get_quorum()}")
        note = f"{self.origin}\n{head.size}\n{base64.b64encode(head.root).decode()}\n".encode()
        message = f"cosignature/v1\ntime {head.seal.unix_seconds}\n".encode() + note
        for member_id, signature in head.cosignatures:
            require(ed25519.verify(keys[member_id], message, signature), f"cosignature of member {member_id} is invalid")
        if head.origin_signature is not None:
            is_valid = authority is not None and ed25519.verify(authority.log_key, note, head.origin_signature)
            require(is_valid, "origin signature is invalid")

        require(head.seal.generation == self.epochs[epoch].generation, f"head has another generation than epoch {epoch}")
        require(head.size > self.epochs[epoch].start_size, f"head is before the start of epoch {epoch}")
        for link in self.links[epoch:]:
            require(isinstance(link, Head) or head.size <= link.kept_size, "an admin recovery has dropped the head")
        if epoch < len(self.links) and isinstance(end := self.links[epoch], Head):
            is_inside = head.size < end.size and head.seal.membership_digest == self.hash_membership(membership)
            require(is_inside or (head.size, head.root) == (end.size, end.root), f"epoch {epoch} ends with another tree")


def parse_chain(pages: list[bytes], genesis_hash: bytes) -> Chain:
    """Verifies the consecutive chain pages from epoch 0 on."""
    chain: Chain | None = None
    for page in pages:
        reader = Reader(page)
        genesis = reader.read_optional(read_genesis)
        if chain is None and genesis is not None:
            chain = Chain(genesis, genesis_hash)
        if chain is None:
            break
        reader.read_list(64, chain.read_link)
        reader.read_optional(read_head)
        reader.require_end()
    if chain is None:
        raise ValueError("the first page of the chain has no genesis")
    return chain


def decode_base64(text: str) -> bytes:
    return base64.b64decode(text, validate=True)


def parse_checkpoint(chain: Chain, note: str, signature_lines: str, seal: Seal, seal_proof: list[bytes]) -> Head:
    origin, size, root = note.split("\n")
    require(origin == chain.origin, f"origin is {origin!r}, expected {chain.origin!r}")
    signatures: dict[tuple[str, bytes], bytes] = {}
    for line in signature_lines.splitlines():
        dash, key_name, encoded = line.split(" ")
        require(dash == "\u2014", f"{line!r} is not a signature line")
        signatures[key_name, decode_base64(encoded)[:4]] = decode_base64(encoded)[4:]

    def find_signature(name: str, signature_type: bytes, key: bytes) -> bytes | None:
        return signatures.get((name, hash_bytes(name.encode() + b"\n" + signature_type + key)[:4]))

    head = Head(int(size), decode_base64(root), seal, seal_proof, [], None)
    for member in chain.get_membership(seal.epoch).members:
        if data := find_signature(f"{member.name}.replica.{chain.domain}", b"\4", member.signing_key):
            require(int.from_bytes(data[:8], "big") == seal.unix_seconds, f"{member.name} did not cosign the seal's time")
            head.cosignatures.append((member.member_id, data[8:]))
    if authority := chain.get_authority():
        head.origin_signature = find_signature(origin, b"\1", authority.log_key)
    return head


def verify_receipt(chain: Chain, text: str) -> tuple[int, bytes]:
    """Returns the index and the entry that a tlog-proof proves. Blank lines and white space around lines are ignored."""
    text = "".join(line.strip() + "\n" for line in text.split("\n") if line.strip())
    # The origin line ends the proof, since it is longer than the 44 characters of a hash.
    match = re.fullmatch(r"c2sp\.org/tlog-proof@v1\nextra (\S+)\nindex (\d+)\n((?:\S{44}\n)*)(\S+\n\S+\n\S+)\n(.+)", text, re.S)
    if match is None:
        raise ValueError("receipt is not a tlog-proof with an extra line")
    extra, index, proof, note, signature_lines = match.groups()
    reader = Reader(decode_base64(extra))
    reader.read_version()
    entry, seal, seal_proof = reader.read_bytes(65535), read_seal(reader), reader.read_proof()
    reader.require_end()
    head = parse_checkpoint(chain, note, signature_lines, seal, seal_proof)
    chain.verify_head(head, chain.get_authority())
    verify_inclusion(entry, int(index), [decode_base64(line) for line in proof.split()], head)
    require(len(entry) > 2 and entry[0] == 1 and entry[1] in ENTRY_TYPES, "entry has an unknown version or tag")
    return int(index), entry


def split_der_sequence(der: bytes) -> list[bytes]:
    """Returns the encoded elements of a DER SEQUENCE."""

    def read_length(reader: Reader) -> int:
        reader.read_fixed(1)  # tag
        length = reader.read_integer(1)
        return length if length < 0x80 else reader.read_integer(length - 0x80)

    reader, elements = Reader(der), []
    require(read_length(reader) == len(der) - reader.offset, "DER sequence has a wrong length")
    while (start := reader.offset) < len(der):
        reader.read_fixed(read_length(reader))
        elements.append(der[start : reader.offset])
    return elements


def skip_issue(reader: Reader) -> None:
    reader.read_marker(b"\xff")
    for marker in (b"\xfe", b"\xfd"):  # incarnation and lifetime
        if reader.read_marker(marker):
            reader.read_fixed(8)
    reader.read_marker(b"\xfc")  # uses_rsa
    if reader.read_marker(b"\xfb"):  # extra_names
        reader.read_list(16, lambda name: name.read_bytes(253))
    reader.read_marker(b"\xfa")  # limits_backdating
    reader.read_marker(b"\xf9")  # is_exclusive
    if reader.read_marker(b"\x01\x2b\x00"):  # EndpointOptions
        if reader.read_marker(b"\xff"):  # sender
            reader.read_fixed(8)
        if reader.read_marker(b"\xfe"):  # Labels
            reader.read_list(64, lambda tag: tag.read_bytes(8192))
            for _ in reader.read_list(72, lambda key: key.read_bytes(128)):
                reader.read_bytes(8192)
        reader.read_fixed(2)
        reader.read_list(8, lambda port: (port.read_bytes(63), port.read_fixed(2)))
        reader.read_list(8, lambda alias: alias.read_bytes(63))
        reader.read_fixed(1)
    for maximum in (127, 63, 255, 1100):
        reader.read_bytes(maximum)


def skip_certificate_request(reader: Reader) -> None:
    reader.read_fixed(1 + 32 + 8 + 8)
    if reader.read_marker(b"\xff"):  # generation
        reader.read_fixed(8)
    if reader.read_integer(1) == ISSUE_TAG:
        skip_issue(reader)
    else:  # RenewTransport
        reader.read_bytes(63)
        reader.read_fixed(32 + 2)
    reader.read_fixed(64)
    if reader.read_marker(b"\xff"):  # SignaturePath
        reader.read_fixed(16)
        reader.read_fixed(16 * (reader.read_integer(1) // 2).bit_length())
    reader.read_list(32, lambda approval: approval.read_fixed(32 + 64))


def read_certificate_entry(entry: bytes) -> tuple[bytes, bytes | None]:
    """Returns the tbs_hash, and the key of the issuer unless that is root 0. That of an RSA root is its modulus."""
    require(entry[1] == CERTIFICATE_TAG, "the entry does not log this certificate")
    reader = Reader(entry[2:])
    skip_certificate_request(reader)
    tbs_hash = reader.read_fixed(8 + 8 + 32)[-32:]
    if reader.offset == len(reader.data):
        return tbs_hash, None
    reader.read_marker(b"\xff")  # uses_qualifier
    if reader.read_integer(4) != 0:
        return tbs_hash, reader.read_fixed(32)
    reader.read_fixed(8)  # bundle_version
    for maximum in (64, 64, 128):
        reader.read_bytes(maximum)
    if reader.offset == len(reader.data):
        return tbs_hash, None
    reader.read_fixed(8)
    return tbs_hash, [reader.read_bytes(maximum) for maximum in (512, 64, 512)][-1]


def verify_rsa(modulus: bytes, digest: bytes, signature: bytes) -> bool:
    """Checks RSASSA-PKCS1-v1_5 with SHA-256 and the exponent 65537."""
    suffix = bytes.fromhex("003031300d060960864801650304020105000420") + digest
    expected = b"\0\1" + suffix.rjust(len(modulus) - 2, b"\xff")
    value, divisor = int.from_bytes(signature, "big"), int.from_bytes(modulus, "big")
    return value < divisor and pow(value, 65537, divisor) == int.from_bytes(expected, "big")


def verify_certificate(chain: Chain, entry: bytes, pem: str) -> None:
    match = re.search(r"-----BEGIN CERTIFICATE-----(.*?)-----END", pem, re.DOTALL)
    authority = chain.get_authority()
    if match is None or authority is None:
        raise ValueError("the file has no certificate, or the chain has no root")
    tbs, _, signature = split_der_sequence(decode_base64("".join(match[1].split())))
    tbs_hash, issuer_key = read_certificate_entry(entry)
    require(hash_bytes(tbs) == tbs_hash, "the entry does not log this certificate")
    if issuer_key is not None and len(issuer_key) > 32:
        require(verify_rsa(issuer_key, tbs_hash, signature[-len(issuer_key) :]), "the root has not signed this certificate")
        return
    # The DER of an Ed25519 key or signature ends with its raw bytes.
    root_key = issuer_key or split_der_sequence(split_der_sequence(authority.root_certificate)[0])[6][-32:]
    require(ed25519.verify(root_key, tbs, signature[-64:]), "the root has not signed this certificate")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("receipt", type=Path, help="a receipt.tlog-proof")
    parser.add_argument("--genesis-hash", type=bytes.fromhex, required=True)
    parser.add_argument("--chain", type=Path, required=True, help="directory of the chain pages 0, 64 and so on")
    parser.add_argument("--certificate", type=Path, help="the PEM certificate that the receipt must log")
    arguments = parser.parse_args()
    try:
        pages: list[bytes] = []
        while not pages or (arguments.chain / str(64 * len(pages))).exists():
            pages.append((arguments.chain / str(64 * len(pages))).read_bytes())
        chain = parse_chain(pages, arguments.genesis_hash)
        index, entry = verify_receipt(chain, arguments.receipt.read_text(encoding="utf-8-sig"))
        if arguments.certificate is not None:
            verify_certificate(chain, entry, arguments.certificate.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        print(f"not verified: {error}", file=sys.stderr)
        return 1
    print(f"verified: {ENTRY_TYPES[entry[1]]} entry at index {index} of {chain.origin}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
