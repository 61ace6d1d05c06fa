"""The binary bodies of docs/integrators/api.md."""

import struct
from io import BytesIO

import orjson

from .encoding import REJECTION_REASONS, Json, encode_body, encode_integer

CONTENT_TYPE = "application/vnd.handoff.binary"


class Reader(BytesIO):
    def read_integer(self, byte_count: int = 8) -> int:
        return int.from_bytes(struct.unpack(f"{byte_count}s", self.read(byte_count))[0], "little")

    def require_end(self) -> None:
        if trailing := self.read():
            raise ValueError(f"expected the end of the body, actual {len(trailing)} further bytes")


def encode_batch(transactions: list[Json]) -> bytes:
    items = [encode_body(transaction["body"]) + bytes.fromhex(transaction["signature"]) for transaction in transactions]
    return encode_integer(len(items), 4) + b"".join(encode_integer(len(item), 4) + item for item in items)


def decode_transfer_results(data: bytes) -> list[Json]:
    """Returns the results of a batch of transfers in their JSON form."""
    reader = Reader(data)
    results = [read_transfer_result(reader) for _ in range(reader.read_integer(4))]
    reader.require_end()
    return results


def read_transfer_result(reader: Reader) -> Json:
    if (tag := reader.read_integer(1)) == 1:
        return dict(orjson.loads(reader.read(reader.read_integer(4))))
    result = {"id": reader.read(32).hex(), "position": reader.read_integer(), "epoch": reader.read_integer()}
    match tag, reader.read_integer(1):
        case 0, 0:
            return result | {"status": "committed", "outcome": "success"}
        case 0, 2:
            reason = REJECTION_REASONS[reader.read_integer(1)]
            return result | {"status": "rejected", "outcome": "rejected", "reason": reason}
        case 0, 6:
            return result | {"status": "committed", "outcome": "success", "account_fee": str(reader.read_integer(16))}
        case tags:
            raise ValueError(f"expected the result of a transfer, actual tags {tags}")
