"""The preface and the frames of a connection."""

from google.protobuf.message import DecodeError

from meridian._generated import wire_pb2 as wire

PREFACE = b"MRDC\x00\x00\x00\x01"
HEADER_SIZE = 4
MAX_FRAME_SIZE = 1 << 20


def encode_request(request: wire.Request) -> bytes:
    """Returns a RequestFrame. A concatenation of those is a RequestFrame too."""
    return wire.RequestFrame(requests=(request,)).SerializeToString()


def encode_frame(payload: bytes | bytearray) -> bytes:
    return len(payload).to_bytes(HEADER_SIZE) + payload


class FrameReader:
    """Decodes a gateway's preface and frames."""

    def __init__(self) -> None:
        self._input = bytearray()
        self._has_preface = False

    def decode_chunk(self, chunk: bytes) -> list[wire.Response]:
        """Returns the responses that chunk completes, or raises ConnectionError."""
        self._input += chunk
        if not self._has_preface:
            if not PREFACE.startswith(preface := bytes(self._input[: len(PREFACE)])):
                raise ConnectionError(f"the preface is {preface!r}, expected {PREFACE!r} from a gateway's client port")
            if preface != PREFACE:
                return []
            del self._input[: len(PREFACE)]
            self._has_preface = True
        responses: list[wire.Response] = []
        while len(self._input) >= HEADER_SIZE:
            size = int.from_bytes(self._input[:HEADER_SIZE])
            if size > MAX_FRAME_SIZE:
                raise ConnectionError(f"frame size ({size}) must not exceed {MAX_FRAME_SIZE}")
            if len(self._input) < (end := HEADER_SIZE + size):
                break
            try:
                responses += wire.ResponseFrame.FromString(bytes(self._input[HEADER_SIZE:end])).responses
            except DecodeError as error:
                raise ConnectionError(f"malformed frame: {error}") from error
            del self._input[:end]
        return responses
